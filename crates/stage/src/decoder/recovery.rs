//! Starts a decoder at a recovery point, and follows the stream until its pictures are complete.
//!
//! The first attempt takes the latest pictures for the references. With a B-pyramid they are others:
//! a slice header removes one that the decoder lacks, or the decoder fails. The slice headers up to the
//! next recovery point show which they are there.

use trackmesh_media::codec::h264::{AccessUnit, ParameterSetCache};

use super::{Decoder, DecoderBackend};

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    FirstAttempt,
    /// Only the headers are read.
    Failed,
    SecondAttempt,
    Complete,
}

#[derive(Default)]
pub struct Recovery {
    phase: Phase,
    sets: ParameterSetCache,
    /// The references that followed the first recovery point. Bit 0 is the latest `frame_num`.
    references: u64,
    /// Those of the first attempt's decoder, in the same form.
    assumed_references: Option<u64>,
}

impl Recovery {
    /// Returns the decoder for `recovery_point`.
    pub fn start(
        backend: DecoderBackend,
        recovery_point: &AccessUnit,
    ) -> anyhow::Result<(Self, Decoder)> {
        let mut recovery = Self::default();
        recovery.record_marking(recovery_point);
        Ok((recovery, Decoder::with_black_references(backend, recovery_point, None)?))
    }

    /// Call it with each later access unit before `decoder` gets it, which it may replace.
    pub fn advance(
        &mut self,
        backend: DecoderBackend,
        access_unit: &AccessUnit,
        decoder: &mut Decoder,
    ) -> anyhow::Result<()> {
        if access_unit.is_recovery_point() {
            if self.phase == Phase::Failed {
                *decoder =
                    Decoder::with_black_references(backend, access_unit, Some(self.references))?;
                self.phase = Phase::SecondAttempt;
            } else {
                self.phase = Phase::Complete;
            }
        }
        self.record_marking(access_unit);
        Ok(())
    }

    /// Records an error of the decoder. Returns whether another attempt follows.
    pub fn record_failure(&mut self) -> bool {
        let is_first = self.phase == Phase::FirstAttempt;
        self.phase = Phase::Failed;
        is_first
    }

    pub fn has_failed(&self) -> bool {
        self.phase == Phase::Failed
    }

    pub fn is_complete(&self) -> bool {
        self.phase == Phase::Complete
    }

    fn record_marking(&mut self, access_unit: &AccessUnit) {
        self.sets.store_sets(access_unit);
        let order = self.sets.parse_picture_order(access_unit);
        let Some(order) = order.filter(|order| order.is_reference) else { return };
        let assumed =
            self.assumed_references.get_or_insert((1 << order.max_reference_count.min(16)) - 1);
        if self.phase == Phase::FirstAttempt && order.removed_references & !*assumed != 0 {
            self.phase = Phase::Failed;
        }
        for references in [assumed, &mut self.references] {
            *references &= !order.removed_references;
            // The sliding window removes the oldest.
            while references.count_ones() >= order.max_reference_count {
                *references ^= 1 << references.ilog2();
            }
            *references = *references << 1 | 1;
        }
    }
}
