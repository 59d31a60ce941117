//! Treats a pause of an encoder as a loss where a loss would reveal hidden content.
//!
//! After an unnoticed loss, the stage predicts from the pictures before it, and so keeps showing
//! them. That is harmless while the edits that hid those pictures still apply.

use trackmesh_protocol::time::SessionTimestamp;

use super::SubmittedFrame;
use super::payload_format::PayloadKind;
use super::track::PublishedTrack;

impl PublishedTrack {
    /// Takes each frame of the stream `input`. Returns true, once, if the stage may predict it by
    /// mistake from a picture whose edit has ended.
    pub fn detect_stale_references(
        &mut self,
        input: usize,
        frame: &SubmittedFrame,
        kind: PayloadKind,
        timestamp: SessionTimestamp,
    ) -> bool {
        let oldest_capture = frame.annotations.stale_reference_age.map(|age| {
            let captured_at = self.compute_earliest_capture(frame);
            SessionTimestamp(captured_at.0.saturating_sub(age.as_micros() as u64))
        });
        let gate = &mut self.streams[input].gate;
        let captured_at = gate.stale_capture.take().into_iter().chain(oldest_capture).min();
        let Some(captured_at) = captured_at.filter(|_| kind == PayloadKind::Dependent) else {
            return false;
        };
        let has_ended_edit =
            self.edits.iter_ended_operations([captured_at; 2], timestamp).next().is_some();
        gate.stale_capture = (gate.is_group_edited && !has_ended_edit).then_some(captured_at);
        has_ended_edit
    }
}
