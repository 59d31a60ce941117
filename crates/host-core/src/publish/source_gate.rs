//! Decides whether an encoder's own bytes may leave the publisher.
//!
//! A picture that is predicted from a hidden one shows what changed there. So once an edit
//! touches a group of pictures, none of its remaining source frames passes.

use std::time::Duration;

use trackmesh_protocol::time::SessionTimestamp;

use super::edit_ledger::EditLedger;
use super::payload_format::PayloadKind;

const MAX_REFUSED_IDR_COUNT: u32 = 2;
/// The pictures from a recovery point on are taken to refer to none that is older than this.
const MAX_REFERENCE_AGE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct SourceGate {
    /// The timestamp of the latest IDR picture, while no edit has touched its group.
    unedited_since: Option<SessionTimestamp>,
    /// The greatest timestamp since the latest IDR picture.
    pub newest_timestamp: Option<SessionTimestamp>,
    /// Whether an edit has touched the frames since the latest keyframe.
    pub is_group_edited: bool,
    /// The earliest capture of an edited picture from which the stage may predict by mistake.
    pub stale_capture: Option<SessionTimestamp>,
    /// When a hidden track was last removed from which the encoder may have moved.
    pub former_hiding_end: Option<SessionTimestamp>,
    /// The timestamp of the latest keyframe, if an edit has touched the group before it. A later frame
    /// with an earlier timestamp may be predicted from that group, as in H.265 and MPEG-2.
    open_group_start: Option<SessionTimestamp>,
    /// The consecutive IDR pictures that were refused.
    refused_idr_count: u32,
}

impl SourceGate {
    /// Returns whether the frame may pass, unless it is `Opaque`.
    pub fn admit_frame(
        &mut self,
        kind: PayloadKind,
        timestamp: SessionTimestamp,
        is_edited: bool,
        ledger: &EditLedger,
    ) -> bool {
        if !matches!(kind, PayloadKind::Dependent | PayloadKind::Undeclared { keyframe: false }) {
            let previous_start = self.unedited_since.unwrap_or_default();
            let follows_edit =
                self.is_group_edited || ledger.has_clear_between(previous_start, timestamp);
            self.open_group_start = (follows_edit && !kind.is_h264()).then_some(timestamp);
            (self.unedited_since, self.newest_timestamp) = (Some(timestamp), None);
            (self.refused_idr_count, self.is_group_edited) = (0, false);
        }
        let newest = self.newest_timestamp.map_or(timestamp, |newest| newest.max(timestamp));
        self.newest_timestamp = Some(newest);
        // An edit that has ended may have covered a frame that was lost, or a B-frame to come.
        let is_touched = is_edited
            || self.unedited_since.is_some_and(|first| ledger.has_clear_between(first, newest));
        // Only a keyframe shows that an undeclared frame no longer refers to a withheld one.
        self.is_group_edited |= is_touched || !kind.is_h264() && self.unedited_since.is_none();
        self.unedited_since.take_if(|_| is_touched);
        self.unedited_since.is_some() && Some(timestamp) >= self.open_group_start
    }

    /// Lets frames pass from one on that is no keyframe, unless an edit may have hidden their
    /// references.
    pub fn open_without_keyframe(
        &mut self,
        timestamp: SessionTimestamp,
        captured_at: SessionTimestamp,
        ledger: &EditLedger,
    ) {
        let age_us = MAX_REFERENCE_AGE.as_micros() as u64;
        let oldest_reference = SessionTimestamp(captured_at.0.saturating_sub(age_us));
        if self.unedited_since.is_none()
            && !self.is_group_edited
            && !ledger.has_clear_between(oldest_reference, timestamp)
        {
            self.unedited_since = Some(timestamp);
        }
    }

    pub fn refuse_frame(&mut self, kind: PayloadKind) {
        self.refused_idr_count =
            self.refused_idr_count.saturating_add((kind == PayloadKind::Idr).into());
        self.close();
    }

    /// Returns whether another IDR picture is likely to pass. A browser paces a large one beyond
    /// the delivery deadline, so that each request only freezes the track.
    pub fn may_open_at_idr(&self) -> bool {
        self.refused_idr_count < MAX_REFUSED_IDR_COUNT
    }

    /// Records a frame that was withheld because of an edit, and that later ones may refer to.
    pub fn record_hidden_frame(&mut self) {
        self.is_group_edited = true;
        self.close();
    }

    /// Lets no frame pass until the next IDR picture.
    pub fn close(&mut self) {
        self.unedited_since = None;
    }
}
