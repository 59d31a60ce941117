//! Bounds a frame's capture time, so that nothing airs that was captured under an edit or on the
//! monitor bus.
//!
//! See `journal/input-delay.md`.

use std::time::Duration;

use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::SessionTimestamp;

use super::frame_output::SendContext;
use super::track::PublishedTrack;
use super::{FrameAnnotations, PublishError, SubmittedFrame};

/// Later input waits for a confirmation or the end of its initial burst. Its lateness enters no
/// verdict, which would be final, and brings back no `mask`.
pub(super) const MAX_LATENESS: Duration = Duration::from_secs(10);

/// What a frame's timestamp says about its capture.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CaptureTime {
    /// The source has stated it.
    #[default]
    Stated,
    /// It may precede the timestamp by the track's `max_input_delay_ms`.
    Bounded,
    /// It may precede the timestamp by any time.
    Unverified,
}

/// By how much a frame's capture may precede its timestamp.
#[derive(Clone, Copy, Default)]
pub(super) struct InputDelay {
    /// The part that the crew has stated.
    pub margin_ms: u32,
    /// Includes the measured lateness.
    pub total: Duration,
}

impl PublishedTrack {
    /// Is zero for video, whose monitor bus is a preview from which a take must not wait.
    pub fn compute_audio_input_delay(&self, frame: &SubmittedFrame) -> InputDelay {
        if self.descriptor.kind != TrackKind::Audio {
            return InputDelay::default();
        }
        let margin = self.get_margin(frame);
        let margin_ms = margin.as_millis().try_into().unwrap_or(u32::MAX);
        InputDelay { margin_ms, total: margin.saturating_add(frame.annotations.added_delay) }
    }

    /// Fails, so that the crew is told, if the monitor bus would keep `frame` off air for long.
    pub fn validate_return_to_program(
        &self,
        context: &SendContext,
        frame: &SubmittedFrame,
    ) -> Result<(), PublishError> {
        let FrameAnnotations { capture_time, added_delay, .. } = *frame.annotations;
        if capture_time != CaptureTime::Unverified && added_delay < MAX_LATENESS {
            return Ok(());
        }
        let earliest_capture = context.links.now - self.compute_audio_input_delay(frame).total;
        match context.relay.delivery.buses.find_latest_return(self.id, &self.descriptor) {
            Some(_) if capture_time == CaptureTime::Unverified => {
                Err(PublishError::UnverifiedInput)
            }
            Some(end) if earliest_capture <= end => Err(PublishError::PrecedesClear),
            _ => Ok(()),
        }
    }

    fn get_margin(&self, frame: &SubmittedFrame) -> Duration {
        match frame.annotations.capture_time {
            CaptureTime::Stated => Duration::ZERO,
            _ => Duration::from_millis(self.descriptor.input.max_delay_ms),
        }
    }

    /// Makes later clears start as late as input like `frame` needs.
    pub fn record_input_delay(&mut self, frame: &SubmittedFrame) {
        let lateness = Some(frame.annotations.added_delay).filter(|it| *it < MAX_LATENESS);
        self.edits.input_delay = self.get_margin(frame) + lateness.unwrap_or_default();
    }

    pub fn compute_earliest_capture(&self, frame: &SubmittedFrame) -> SessionTimestamp {
        let margin_us = self.get_margin(frame).as_micros() as u64;
        SessionTimestamp(compute_earliest_arrival(frame).0.saturating_sub(margin_us))
    }

    /// Lists the ended masks and crops under which `frame` may have been captured. Fails if it needs
    /// another edit, or if it needs one and not `is_maskable`.
    pub fn list_passed_operations(
        &self,
        frame: &SubmittedFrame,
        timestamp: SessionTimestamp,
        is_maskable: bool,
    ) -> Result<Vec<EditOperation>, PublishError> {
        let is_maskable = is_maskable && frame.annotations.added_delay < MAX_LATENESS;
        let check_operation = |operation: EditOperation| match frame.annotations.capture_time {
            CaptureTime::Unverified => Err(PublishError::UnverifiedInput),
            _ if is_maskable && !operation.removes_payload() => Ok(operation),
            _ => Err(PublishError::PrecedesClear),
        };
        let times = [self.compute_earliest_capture(frame), compute_earliest_arrival(frame)];
        self.edits.iter_ended_operations(times, timestamp).map(check_operation).collect()
    }
}

/// Returns the timestamp that `frame` would have had without stalls or buffering.
fn compute_earliest_arrival(frame: &SubmittedFrame) -> SessionTimestamp {
    if frame.annotations.capture_time == CaptureTime::Unverified {
        return SessionTimestamp(0);
    }
    let timestamp = frame.metadata.timestamp_us.unwrap_or(frame.session_time);
    SessionTimestamp(timestamp.0.saturating_sub(frame.annotations.added_delay.as_micros() as u64))
}
