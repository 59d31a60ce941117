//! Decides when the encoder of a lower rendition has its stream, and when the media stage has it.
//!
//! The encoder loses the stream after `ENCODER_TIMEOUT` in which only the source had usable frames.
//! It takes the stream over at a usable keyframe, so that the stage's pictures never end in vain.

use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::frame_output::SendContext;
use super::payload_format::StreamFormat;
use super::track::PublishedTrack;
use super::{PublishError, StageError, SubmittedFrame};
use crate::control::ENCODER_TIMEOUT;

/// How far apart the frames of one picture may arrive.
const MAX_RENDITION_SKEW: Duration = Duration::from_millis(500);

impl PublishedTrack {
    /// Call it before each frame of the source. The encoders that have paused with it get half of
    /// `ENCODER_TIMEOUT` to resume.
    pub fn excuse_common_pause(&mut self, now: MonotonicTime) {
        let Some(paused_at) = self.streams[0].last_input_at else { return };
        for time in self.streams[1..].iter_mut().flat_map(|stream| &mut stream.last_input_at) {
            if paused_at - *time < MAX_RENDITION_SKEW {
                *time = (*time).max(now - ENCODER_TIMEOUT / 2);
            }
        }
    }

    /// Returns whether the stage could make the lower renditions from the source's latest frames.
    pub fn has_usable_source(&self, now: MonotonicTime) -> bool {
        let source = &self.streams[0];
        source.format == StreamFormat::H264
            && self.has_encoder(now, 0)
            && source.stage.find_error().is_none()
            && source.stage.refused_frame_at.is_none_or(|time| now - time >= MAX_RENDITION_SKEW)
    }

    /// Fails if the stage keeps the stream `input` although its encoder sends `frame`, whose checks
    /// had the result `validation`.
    pub fn check_takeover(
        &mut self,
        context: &mut SendContext,
        input: usize,
        frame: &SubmittedFrame,
        validation: Result<(), PublishError>,
    ) -> Result<(), PublishError> {
        let now = context.links.now;
        let mut edits = self.edits.list_uncleared_edits(self.id, frame.session_time);
        let needs_stage = edits.any(|edit| edit.operation.hides_content());
        drop(edits);
        let stream = &mut self.streams[input];
        if frame.annotations.starts_connection {
            (stream.format, stream.stage) = Default::default();
        }
        let error = match (validation, stream.stage.find_outage(now)) {
            (Err(error), _) => error,
            (_, Some(outage)) if needs_stage => PublishError::StageUnavailable(outage),
            _ if frame.metadata.keyframe || frame.annotations.is_recovery_point => return Ok(()),
            _ => {
                context.links.events.queue.extend(self.request_encoder_keyframe(now, input));
                PublishError::StageUnavailable(StageError::AwaitingKeyframe)
            }
        };
        // The encoder's later frames may refer to this one.
        let stream = &mut self.streams[input];
        if needs_stage {
            stream.gate.record_hidden_frame()
        } else {
            stream.gate.close()
        }
        stream.stage.invalidate_references();
        Err(error)
    }
}
