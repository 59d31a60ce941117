//! Reports which streams the media stage can produce, and why it cannot produce the others.

use trackmesh_protocol::ids::{StreamId, TrackId};
use trackmesh_protocol::measurement::EncoderState;
use trackmesh_protocol::time::MonotonicTime;

use super::payload_format::StreamFormat;
use super::track::PublishedTrack;
use super::{PublishError, Publisher, StageError};

/// Why some subscribers do not get the picture of a frame that was published.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StageWarning {
    #[error("the lower renditions are unavailable, because {0}")]
    RenditionsUnavailable(StageError),
    #[error("a picture of the media stage for rendition={rendition} was not sent: {error}")]
    PictureRefused { rendition: u8, error: PublishError },
}

impl PublishedTrack {
    /// Returns the warning for the encoder of the stream `input`.
    pub fn find_warning(&self, now: MonotonicTime, input: usize) -> Option<StageWarning> {
        // The failure may be that of a previous encoder until the stage has tried this one.
        let is_retrying = self.streams[0].stage.find_pending_idr().is_some();
        let outage = (self.find_outage(now))
            .filter(|error| input == 0 && !(is_retrying && matches!(error, StageError::Failed(_))));
        let mut outputs = (0..self.streams.len()).filter(|it| self.find_input(now, *it) == input);
        (outage.map(StageWarning::RenditionsUnavailable))
            .or_else(|| outputs.find_map(|index| self.find_refusal(now, index)))
    }

    /// Returns why a live source yields none of the renditions that have no encoder.
    fn find_outage(&self, now: MonotonicTime) -> Option<StageError> {
        let mut indexes = 1..=self.descriptor.list_renditions().len();
        if !self.has_encoder(now, 0) || indexes.all(|index| self.has_encoder(now, index)) {
            return None;
        }
        match self.streams[0].format {
            StreamFormat::H264 => self.streams[0].stage.find_outage(now),
            StreamFormat::Undeclared => Some(StageError::UnsupportedCodec),
            StreamFormat::Unknown | StreamFormat::Opaque => None,
        }
    }

    /// Returns why the subscribers of the stream `index` do not get the stage's pictures.
    fn find_refusal(&self, now: MonotonicTime, index: usize) -> Option<StageWarning> {
        if self.is_derived(now, index)
            && self.streams[index].routes.has_receivers()
            && let Some(error) = self.streams[0].stage.find_interruption()
        {
            return Some(StageWarning::RenditionsUnavailable(error));
        }
        let output = &self.streams[index].stage_output;
        let error = output.size_error.clone().filter(|_| output.is_active)?;
        Some(StageWarning::PictureRefused { rendition: index as u8, error })
    }

    /// Returns `None` unless the stage can produce the stream `index`, or `find_refusal` has a cause.
    fn find_stage_state(&self, now: MonotonicTime, index: usize) -> Option<EncoderState> {
        let is_derivable =
            self.is_derivable(now, index) && self.streams[0].stage.find_outage(now).is_none();
        if !self.has_encoder(now, self.find_input(now, index)) {
            return is_derivable.then_some(EncoderState::Stopped);
        }
        let refusal =
            self.find_refusal(now, index).filter(|_| is_derivable || self.has_encoder(now, index));
        (refusal.map(|warning| EncoderState::Refused { reason: warning.to_string() }))
            .or(is_derivable.then_some(EncoderState::Sending))
    }
}

impl Publisher {
    /// Returns the states that the media stage determines, in place of a stream's own encoder.
    pub fn iter_stage_states(
        &self,
        now: MonotonicTime,
    ) -> impl Iterator<Item = (StreamId, EncoderState)> {
        self.tracks.values().flat_map(move |track| {
            (0..track.streams.len()).filter_map(move |index| {
                let stream = StreamId { track: track.id, rendition: index as u8 };
                Some((stream, track.find_stage_state(now, index)?))
            })
        })
    }

    /// See `HostMeasurement::stage_errors`.
    pub fn list_stage_errors(&self, now: MonotonicTime) -> Vec<(TrackId, String)> {
        let tracks = self.tracks.values();
        tracks.filter_map(|track| Some((track.id, track.find_outage(now)?.to_string()))).collect()
    }
}
