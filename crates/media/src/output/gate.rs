//! Decides which frames an output may pass on without decoding them.

use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::manifest::TrackKind;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WithholdReason {
    #[error("frames are withheld while edit_id={0} applies; the output carries black or silence")]
    Edited(EditId),
    #[error("frames are withheld while they are predicted from those under edit_id={0}")]
    PredictedFromEdited(EditId),
    #[error("frames are withheld until the next keyframe, because an earlier frame was lost")]
    MissingReference,
    #[error("frames are withheld until the next keyframe, because the output has turned black")]
    AfterBlack,
    #[error("frames are withheld until the first keyframe")]
    BeforeFirstKeyframe,
    #[error("frames are withheld because they are not H.264 in Annex B, AAC in ADTS, or Opus")]
    UnsupportedPayload,
}

pub(super) struct EditGate {
    /// Applies to frames that depend on their predecessor.
    dependent_reason: Option<WithholdReason>,
}

impl EditGate {
    pub fn new(kind: TrackKind) -> Self {
        let is_video = kind == TrackKind::Video;
        Self { dependent_reason: is_video.then_some(WithholdReason::BeforeFirstKeyframe) }
    }

    /// A black picture replaces the decoder's reference pictures.
    pub fn handle_black_picture(&mut self) {
        self.dependent_reason.get_or_insert(WithholdReason::AfterBlack);
    }

    /// Ends the wait for a keyframe, unless an edit may have hidden a reference picture. Returns
    /// whether it did.
    pub fn handle_recovery_point(&mut self, metadata: &FrameMetadata) -> bool {
        use WithholdReason::{AfterBlack, BeforeFirstKeyframe, MissingReference};
        let is_recoverable = |reason: &mut WithholdReason| {
            matches!(reason, AfterBlack | BeforeFirstKeyframe | MissingReference)
        };
        metadata.edits.is_empty() && self.dependent_reason.take_if(is_recoverable).is_some()
    }

    fn check_edits(&mut self, metadata: &FrameMetadata) -> Result<(), WithholdReason> {
        let removal = metadata.edits.iter().find(|edit| edit.operation.removes_payload());
        let Some(edit) = removal.or(metadata.edits.first()) else { return Ok(()) };
        self.dependent_reason = Some(WithholdReason::PredictedFromEdited(edit.id));
        Err(WithholdReason::Edited(edit.id))
    }

    /// Also withholds the frame after an edit: its transform window overlaps the previous frame,
    /// and Opus may carry a copy of that frame for error correction. `is_scaled` says that the
    /// frame's `gain` edits have been applied.
    pub fn admit_audio_frame(
        &mut self,
        metadata: &FrameMetadata,
        is_scaled: bool,
    ) -> Result<(), WithholdReason> {
        if metadata.edits.removes_payload() || !is_scaled {
            self.check_edits(metadata)?;
        }
        self.dependent_reason.take().map_or(Ok(()), Err)
    }

    /// The publisher has applied `mask` and `crop` to a valid frame. After any frame that is missing
    /// from the output, withholds all frames up to an IDR picture.
    pub fn admit_video_frame(
        &mut self,
        metadata: &FrameMetadata,
        is_idr_picture: bool,
        is_valid: bool,
    ) -> Result<(), WithholdReason> {
        if metadata.edits.removes_payload() || !is_valid {
            self.check_edits(metadata)?;
        }
        if is_idr_picture {
            self.dependent_reason = None;
        } else if !is_valid {
            self.dependent_reason = Some(WithholdReason::UnsupportedPayload);
        } else if metadata.gap {
            self.dependent_reason.get_or_insert(WithholdReason::MissingReference);
        }
        self.dependent_reason.map_or(Ok(()), Err)
    }
}
