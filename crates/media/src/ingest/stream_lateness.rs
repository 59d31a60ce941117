//! Recognizes an encoder on a new connection by its time, so that it keeps its lateness.
//!
//! MPEG-TS identifies no encoder, and an encoder can return from another address or to another track.

use serde::{Deserialize, Serialize};
use trackmesh_protocol::time::SessionTimestamp;

use super::timeline::{MAX_BURST_US, MAX_JUMP_US, SLEW_DIVISOR};
use crate::mpegts::TIME_MODULUS_US;

/// How much later an encoder can become between two connections. Without a bound, the wrapped time
/// of an encoder that has run for long would match that of any new one.
const MAX_LATENESS_GROWTH_US: i64 = 600_000_000;
/// The same for a punctual encoder whose track another one has had since. So little false lateness
/// takes no track off the air after a restart.
const MAX_SUPERSEDED_GROWTH_US: i64 = 10_000_000;
const PUNCTUAL_RETENTION_US: i64 = 3_600_000_000;
/// Under half of `TIME_MODULUS_US`.
const LATE_RETENTION_US: i64 = 12 * 3_600_000_000;

/// How far a frame of a stream is behind real time. A later connection of its encoder cannot show
/// that lateness, nor any that has arisen since.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamLateness {
    pub(super) decode_time_us: i64,
    /// The earliest time at which the frame may have been captured.
    pub(super) captured_at: SessionTimestamp,
    pub arrived_at: SessionTimestamp,
    /// Release 0.2.1 stored only late streams.
    #[serde(default)]
    pub is_punctual: bool,
    /// How far the stream's time has advanced since its first frame, on any connection.
    #[serde(default)]
    pub(super) run_time_us: i64,
}

/// The streams of earlier connections that a new stream may continue.
#[derive(Default)]
pub struct LatenessCandidates {
    /// The latest one on the new stream's track, if it had the same source.
    pub predecessor: Option<StreamLateness>,
    /// All on that track.
    pub records: Vec<StreamLateness>,
    /// The late ones on other tracks.
    pub other_records: Vec<StreamLateness>,
}

impl StreamLateness {
    pub fn has_expired(&self, now: SessionTimestamp) -> bool {
        let retention_us = if self.is_punctual { PUNCTUAL_RETENTION_US } else { LATE_RETENTION_US };
        self.compute_elapsed_us(now) > retention_us
    }

    fn compute_elapsed_us(&self, now: SessionTimestamp) -> i64 {
        now.0.saturating_sub(self.arrived_at.0).cast_signed()
    }

    /// Returns how far the stream has advanced to `decode_time_us`, unless an encoder that has
    /// started since can have that time.
    fn find_advance_us(&self, now: SessionTimestamp, decode_time_us: i64) -> Option<i64> {
        // Each connection extends the 33-bit times from its own first one.
        let advance_us = (decode_time_us - self.decode_time_us).rem_euclid(TIME_MODULUS_US);
        let lateness_us = self.arrived_at.0.saturating_sub(self.captured_at.0).cast_signed();
        // The growth of a restarted encoder is at least `run_time_us`.
        let max_growth_us = (self.run_time_us - MAX_JUMP_US).min(MAX_LATENESS_GROWTH_US);
        let growth_us = self.compute_elapsed_us(now) - advance_us;
        let is_continued = (-lateness_us - MAX_BURST_US..=max_growth_us).contains(&growth_us);
        (is_continued && self.run_time_us > MAX_JUMP_US && !self.has_expired(now))
            .then_some(advance_us)
    }
}

impl LatenessCandidates {
    /// Of the records that a frame with `decode_time_us` may continue, returns the one that gives it
    /// the earliest capture time, in that frame's times.
    pub(super) fn select_record(
        &self,
        now: SessionTimestamp,
        decode_time_us: i64,
    ) -> Option<StreamLateness> {
        let match_record =
            |record: &StreamLateness| Some((*record, record.find_advance_us(now, decode_time_us)?));
        // A late predecessor also counts if the frame may be from a restarted encoder, unless it is
        // far from the time that the predecessor would have reached.
        let predecessor =
            self.predecessor.filter(|record| !record.is_punctual).and_then(|record| {
                let advance_us = decode_time_us - record.decode_time_us;
                (advance_us >= (record.compute_elapsed_us(now) / 2 - MAX_BURST_US).max(0))
                    .then_some((record, advance_us))
            });
        // A spare passes the time of every earlier encoder, so a punctual one that has had a
        // successor explains only little lateness.
        let newest_at = self.records.iter().map(|record| record.arrived_at).max();
        let is_plausible = |(record, advance_us): &(StreamLateness, i64)| {
            !record.is_punctual
                || Some(record.arrived_at) == newest_at
                || record.compute_elapsed_us(now) - advance_us <= MAX_SUPERSEDED_GROWTH_US
        };
        let own =
            self.records.iter().filter_map(match_record).filter(is_plausible).chain(predecessor);
        let compute_change_us = |(record, advance_us): (StreamLateness, i64)| {
            (record.compute_elapsed_us(now) - advance_us).abs()
        };
        // Another track usually has another encoder, so its record must fit better than any own one.
        let own_change_us = own.clone().map(compute_change_us).min().unwrap_or(i64::MAX);
        let others = (self.other_records.iter().filter_map(match_record))
            .filter(|other| compute_change_us(*other) < own_change_us);
        let rebase_record = |(mut record, advance_us): (StreamLateness, i64)| {
            record.decode_time_us = decode_time_us - advance_us;
            if record.is_punctual {
                // A connection would have taken this much for drift too.
                record.captured_at.0 += (advance_us / SLEW_DIVISOR).cast_unsigned();
            }
            record
        };
        (own.chain(others).map(rebase_record))
            .min_by_key(|record| record.captured_at.0.cast_signed() - record.decode_time_us)
    }
}
