//! The first half of a job: decodes its picture, and releases pictures in presentation order.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use trackmesh_media::codec::h264::AccessUnit;
use trackmesh_protocol::stage::StageJob;
use trackmesh_protocol::time::SessionTimestamp;

use crate::decoder::{Decoder, DecoderBackend, DecoderOutput, Recovery, SourcePicture};
use crate::reorder::ReorderBuffer;

const DEFAULT_INTERVAL_US: u64 = 33_333;

pub struct ReleasedPicture {
    pub picture: SourcePicture,
    /// An output has a `keyframe_from` only if its keyframe is due at this picture.
    pub job: StageJob,
    /// The mean interval between the latest pictures.
    pub interval_us: u64,
}

/// The pictures that a job releases, with `None` for one without outputs.
pub type SourceResult = anyhow::Result<Vec<Option<ReleasedPicture>>>;

pub struct Source {
    backend: DecoderBackend,
    /// `None` until an IDR picture or a recovery point.
    decoder: Option<Decoder>,
    /// While the pictures are incomplete, and so have no outputs.
    recovery: Option<Recovery>,
    /// Each picture with its job, or `None` if it has no output.
    reorder_buffer: ReorderBuffer<Option<(SourcePicture, StageJob)>>,
    /// By rendition, the timestamp from which its next picture is a keyframe.
    keyframe_requests: BTreeMap<u8, SessionTimestamp>,
}

impl Source {
    pub fn new(backend: DecoderBackend) -> Self {
        Self {
            backend,
            decoder: None,
            recovery: None,
            reorder_buffer: ReorderBuffer::default(),
            keyframe_requests: BTreeMap::new(),
        }
    }

    /// Returns the pictures that no later job can precede.
    pub fn process_job(&mut self, job: StageJob) -> SourceResult {
        self.release_pictures(job).inspect_err(|_| *self = Self::new(self.backend))
    }

    fn release_pictures(&mut self, job: StageJob) -> SourceResult {
        let mut pictures = Vec::new();
        if job.is_flush || job.is_idr {
            let last_timestamp =
                if job.is_flush { job.timestamp } else { SessionTimestamp(u64::MAX) };
            while let Some(picture) = self.reorder_buffer.pop_picture(last_timestamp) {
                pictures.push(picture.map(|picture| self.release_picture(picture)));
            }
        }
        if job.is_flush {
            return Ok(pictures);
        }
        self.decode_job(job)?;
        while let Some(depth) = self.decoder.as_ref().map(Decoder::get_reorder_depth)
            && let Some(picture) = self.reorder_buffer.pop_ordered_picture(depth)
        {
            pictures.push(picture.map(|picture| self.release_picture(picture)));
        }
        Ok(pictures)
    }

    fn decode_job(&mut self, mut job: StageJob) -> anyhow::Result<()> {
        let access_unit = AccessUnit::parse(&std::mem::take(&mut job.payload));
        if job.is_idr {
            self.reorder_buffer.restart_at(job.timestamp);
            if !access_unit.is_keyframe() && access_unit.is_recovery_point() {
                (self.recovery, self.decoder) =
                    Some(Recovery::start(self.backend, &access_unit)?).unzip();
            } else if self.recovery.take().is_some() || self.decoder.is_none() {
                self.decoder = Some(Decoder::new(self.backend)?);
            }
        } else if let (Some(recovery), Some(decoder)) = (&mut self.recovery, &mut self.decoder) {
            recovery.advance(self.backend, &access_unit, decoder)?;
            self.recovery.take_if(|recovery| recovery.is_complete());
        }
        for output in &job.outputs {
            if let Some(timestamp) = output.keyframe_from {
                self.keyframe_requests.insert(output.rendition, timestamp);
            }
        }
        let decoder = self.decoder.as_mut().context("decoding starts at an IDR picture")?;
        if self.recovery.as_ref().is_some_and(Recovery::has_failed) {
            return Ok(());
        }
        let is_required = !job.outputs.is_empty() && self.recovery.is_none();
        let result = decoder.decode_picture(&access_unit, is_required);
        if result.is_err() && self.recovery.as_mut().is_some_and(Recovery::record_failure) {
            return Ok(());
        }
        let timestamp = job.timestamp;
        match result? {
            // Later frames would be predicted from the previous group, which an edit may hide.
            DecoderOutput::NoPicture => {
                ensure!(!job.is_idr, "the IDR frame at timestamp={timestamp} has no picture");
            }
            DecoderOutput::Omitted => self.reorder_buffer.insert_picture(timestamp, None),
            DecoderOutput::Picture(picture) => {
                self.reorder_buffer.insert_picture(timestamp, Some((picture, job)));
            }
        }
        Ok(())
    }

    fn release_picture(
        &mut self,
        (picture, mut job): (SourcePicture, StageJob),
    ) -> ReleasedPicture {
        for output in &mut job.outputs {
            let rendition = output.rendition;
            let mut requests = self
                .keyframe_requests
                .extract_if(rendition..=rendition, |_, first| *first <= job.timestamp);
            output.keyframe_from = requests.next().map(|(_, first)| first);
        }
        let interval_us = self.reorder_buffer.estimate_interval_us().unwrap_or(DEFAULT_INTERVAL_US);
        ReleasedPicture { picture, job, interval_us }
    }
}
