//! Schedules the keyframes that erase newly hidden pixels. At a coarse quantizer, a predicted picture
//! keeps dark content that it should replace, but a keyframe for each move of a mask would take
//! several times the declared bitrate. Beyond a rate, only a picture that fails a check becomes one.

use trackmesh_protocol::time::SessionTimestamp;

use crate::hidden_area::HiddenArea;

/// The least mean interval between these keyframes.
const KEYFRAME_INTERVAL_US: u64 = 1_000_000;
/// How far keyframes for new regions may be ahead of that rate. For moved ones it is one interval.
const MAX_DEBT_US: u64 = 4 * KEYFRAME_INTERVAL_US;
/// In chroma samples. A region this close to the previous picture's hidden area has moved.
const MOVE_MARGIN: usize = 16;

/// What a picture's hidden area requires of its encoders.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Refresh {
    /// Nothing, and the next picture that hides more will be a keyframe.
    Idle,
    /// Nothing, but a later picture may need `Verify`.
    Track,
    /// It hides more, and must be a keyframe unless its output is known to show none of that.
    Verify,
    Keyframe,
}

#[derive(Default)]
pub struct MaskRefresh {
    /// Of the latest picture, like `timestamp`.
    hidden_area: HiddenArea,
    timestamp: SessionTimestamp,
    /// Each keyframe adds `KEYFRAME_INTERVAL_US`, and elapsed time is subtracted.
    debt_us: u64,
    is_pending: bool,
}

impl MaskRefresh {
    pub fn record_picture(
        &mut self,
        timestamp: SessionTimestamp,
        hidden_area: HiddenArea,
    ) -> Refresh {
        self.debt_us = self.debt_us.saturating_sub(timestamp.0.saturating_sub(self.timestamp.0));
        let hides_more = !self.hidden_area.contains(&hidden_area, 0);
        let has_new_region = hides_more && !self.hidden_area.contains(&hidden_area, MOVE_MARGIN);
        (self.hidden_area, self.timestamp) = (hidden_area, timestamp);
        self.is_pending |= hides_more;
        let max_debt_us = if has_new_region { MAX_DEBT_US } else { KEYFRAME_INTERVAL_US };
        let is_due = self.is_pending && self.debt_us <= max_debt_us;
        if is_due {
            self.is_pending = false;
            self.debt_us += KEYFRAME_INTERVAL_US;
        }
        match (is_due, hides_more) {
            (true, _) => Refresh::Keyframe,
            (false, true) => Refresh::Verify,
            (false, false) if self.debt_us > KEYFRAME_INTERVAL_US => Refresh::Track,
            (false, false) => Refresh::Idle,
        }
    }
}
