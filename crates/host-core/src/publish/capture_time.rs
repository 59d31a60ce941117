//! Bounds a frame's capture time, so that nothing airs that was captured under an edit or on the
//! monitor bus.
//!
//! See `journal/input-delay.md`.

use std::time::Duration;

use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::manifest::{Bus, TrackKind};
use trackmesh_protocol::off_air::{Audience, ONGOING, OffAirRecord};
use trackmesh_protocol::time::SessionTimestamp;

use super::track::PublishedTrack;
use super::{PublishError, SubmittedFrame};
use crate::delivery::Delivery;

/// Later input waits for a confirmation or the end of its initial burst. Its lateness enters no
/// verdict, which would be final, and brings back no `mask`.
pub(super) const MAX_LATENESS: Duration = Duration::from_secs(10);
/// The greatest delay that a segment can state. It puts a capture before every end of hiding.
const UNKNOWN_DELAY: Duration = Duration::from_millis(u32::MAX as u64);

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

/// Returns the earliest capture time of the content of a frame, from its timestamp and that of its
/// predecessor. Audio repeats part of the latter, as error correction or in overlapping windows.
pub(crate) fn find_earliest_content(
    kind: TrackKind,
    [timestamp, previous]: [Option<SessionTimestamp>; 2],
    input_delay: Duration,
) -> SessionTimestamp {
    let timestamps = [timestamp, previous.filter(|_| kind == TrackKind::Audio)];
    let earliest = timestamps.into_iter().flatten().min().unwrap_or_default();
    SessionTimestamp(earliest.0.saturating_sub(input_delay.as_micros() as u64))
}

impl PublishedTrack {
    /// Returns by how much the capture of `frame`, on the directors' clock, may precede its timestamp.
    /// Is zero for video, whose monitor bus is a preview from which a take must not wait.
    pub fn compute_audio_input_delay(&self, frame: &SubmittedFrame) -> Duration {
        match (self.descriptor.kind, frame.annotations.capture_time) {
            (TrackKind::Video, _) => Duration::ZERO,
            (_, CaptureTime::Unverified) => UNKNOWN_DELAY,
            _ => self
                .compute_clock_margin(frame)
                .saturating_add(compute_lateness(frame) + frame.clock_lead),
        }
    }

    /// Fails, so that the crew is told, if the input's delay keeps `frame` off a program, or out of a
    /// recording, for long.
    pub fn check_programs(
        &self,
        Delivery { off_air: record, manifest, .. }: &Delivery,
        frame: &SubmittedFrame,
    ) -> Result<(), PublishError> {
        let error = match frame.annotations.capture_time {
            CaptureTime::Unverified => PublishError::UnverifiedInput,
            _ if frame.annotations.added_delay >= MAX_LATENESS => PublishError::PrecedesClear,
            _ => return Ok(()),
        };
        let delay_us = self.compute_audio_input_delay(frame).as_micros() as u64;
        let captured_at = SessionTimestamp(frame.session_time.0.saturating_sub(delay_us));
        let programs =
            self.descriptor.subscriptions.iter().filter(|(_, it)| it.bus == Bus::Program);
        let audiences = programs.map(|(host, _)| Audience::Subscriber(*host));
        let mut ends =
            audiences.chain([Audience::Publisher]).flat_map(|it| record.find_end(self.id, it));
        let host = manifest.hosts.get(&self.descriptor.publisher);
        let is_unrecorded = host.is_some_and(|host| host.take_number.is_some())
            && record.is_talkback(self.id, captured_at)
            && !record.is_talkback(self.id, ONGOING);
        if is_unrecorded || ends.any(|end| (captured_at..ONGOING).contains(&end)) {
            Err(error)
        } else {
            Ok(())
        }
    }

    /// Adds a step of the session clock that may have followed the capture. A capture that may precede
    /// the join has no bound, because the host has seen neither the steps nor the commits before it.
    fn compute_clock_margin(&self, frame: &SubmittedFrame) -> Duration {
        let (margin, (step_age, step)) = (self.get_margin(frame), frame.clock_step);
        let max_age = margin.saturating_add(compute_lateness(frame));
        let timestamp = frame.metadata.timestamp_us.unwrap_or(frame.session_time);
        let stated_age = Duration::from_micros(frame.session_time.0.saturating_sub(timestamp.0));
        if frame.time_since_join < max_age.saturating_add(stated_age) {
            UNKNOWN_DELAY
        } else if step_age < max_age {
            margin + step
        } else {
            margin
        }
    }

    fn get_margin(&self, frame: &SubmittedFrame) -> Duration {
        match frame.annotations.capture_time {
            CaptureTime::Stated => Duration::ZERO,
            _ => Duration::from_millis(self.descriptor.input.max_delay_ms),
        }
    }

    /// Gives the ledger the delay that later clears need, and the end of the edits that it lacks.
    pub fn record_input_delay(&mut self, record: &OffAirRecord, frame: &SubmittedFrame) {
        let end = record.tracks.get(&self.id).and_then(|ends| ends.edit);
        self.edits.inherited_hiding_end =
            self.edits.inherited_hiding_end.max(end.map(|end| add_clock_lead(end, frame)));
        let lateness = Some(frame.annotations.added_delay).filter(|it| *it < MAX_LATENESS);
        self.edits.input_delay = self.get_margin(frame) + lateness.unwrap_or_default();
    }

    /// Withholds `frame` if its encoder may have captured it for a hidden track that is now removed.
    /// Only the input delay bounds that, or an unverified encoder would be withheld from tracks that
    /// were never hidden.
    pub fn check_former_tracks(
        &mut self,
        input: usize,
        frame: &SubmittedFrame,
        timestamp: SessionTimestamp,
    ) -> Result<(), PublishError> {
        let max_age = self.get_margin(frame).saturating_add(compute_lateness(frame));
        let captured_at = SessionTimestamp(timestamp.0.saturating_sub(max_age.as_micros() as u64));
        let gate = &mut self.streams[input].gate;
        if gate.former_hiding_end.is_none_or(|end| add_clock_lead(end, frame) < captured_at) {
            return Ok(());
        }
        gate.record_hidden_frame();
        Err(PublishError::PrecedesClear)
    }

    pub fn compute_earliest_capture(&self, frame: &SubmittedFrame) -> SessionTimestamp {
        let margin_us = self.compute_clock_margin(frame).as_micros() as u64;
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

/// Converts `time` from the directors' clock to that of `frame`.
fn add_clock_lead(time: SessionTimestamp, frame: &SubmittedFrame) -> SessionTimestamp {
    SessionTimestamp(time.0.saturating_add(frame.clock_lead.as_micros() as u64))
}

/// Returns the timestamp that `frame` would have had without stalls or buffering.
fn compute_earliest_arrival(frame: &SubmittedFrame) -> SessionTimestamp {
    if frame.annotations.capture_time == CaptureTime::Unverified {
        return SessionTimestamp(0);
    }
    let timestamp = frame.metadata.timestamp_us.unwrap_or(frame.session_time);
    SessionTimestamp(timestamp.0.saturating_sub(compute_lateness(frame).as_micros() as u64))
}

/// Returns how far stalls and buffering may have moved the timestamp of `frame`. The default
/// timestamp is the time of the read, which a stall of the host delays.
fn compute_lateness(frame: &SubmittedFrame) -> Duration {
    let wait = frame.metadata.timestamp_us.is_none().then_some(frame.annotations.max_wait);
    frame.annotations.added_delay.saturating_add(wait.unwrap_or_default())
}
