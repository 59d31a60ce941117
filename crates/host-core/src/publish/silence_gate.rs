//! Omits most silent audio frames.

use trackmesh_protocol::edit::EditSet;
use trackmesh_protocol::time::SessionTimestamp;

use super::output_queue::AdmittedFrame;

/// Keeps the stream active at its relays, and lets an output fill the omitted time before the deadline.
const SILENT_FRAME_INTERVAL_US: u64 = 200_000;

/// The timestamp, edit version and edits of the latest sent frame, if that was silent.
#[derive(Default)]
pub(super) struct SilenceGate(Option<(SessionTimestamp, u64, EditSet)>);

impl SilenceGate {
    /// Records `frame`, and returns whether an earlier silent frame stands for it.
    pub fn omit_frame(&mut self, frame: &AdmittedFrame) -> bool {
        let is_omitted = frame.is_silent
            && self.0.as_ref().is_some_and(|(timestamp, edit_version, edits)| {
                (*edit_version, edits) == (frame.edit_version, &frame.edits)
                    && frame.timestamp.0.abs_diff(timestamp.0) < SILENT_FRAME_INTERVAL_US
            });
        if !is_omitted {
            self.0 =
                frame.is_silent.then(|| (frame.timestamp, frame.edit_version, frame.edits.clone()));
        }
        is_omitted
    }
}
