//! Omits most silent audio frames.

use trackmesh_protocol::time::SessionTimestamp;

use super::output_queue::AdmittedFrame;

/// Keeps the stream active at its relays, and lets an output fill the omitted time before the deadline.
const SILENT_FRAME_INTERVAL_US: u64 = 200_000;

/// The timestamp and edit version of the latest sent frame, if that was silent.
#[derive(Default)]
pub(super) struct SilenceGate(Option<(SessionTimestamp, u64)>);

impl SilenceGate {
    /// Records `frame`, and returns whether an earlier silent frame stands for it.
    pub fn omit_frame(&mut self, frame: &AdmittedFrame) -> bool {
        let is_omitted = frame.is_silent
            && self.0.is_some_and(|(timestamp, edit_version)| {
                edit_version == frame.edit_version
                    && frame.timestamp.0.abs_diff(timestamp.0) < SILENT_FRAME_INTERVAL_US
            });
        if !is_omitted {
            self.0 = frame.is_silent.then_some((frame.timestamp, frame.edit_version));
        }
        is_omitted
    }
}
