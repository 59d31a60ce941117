//! Timed edit commands and their verdicts.

mod set;

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

pub use self::set::EditSet;
use crate::ids::{EditId, Incarnation, TrackId};
use crate::layout::Region;
use crate::manifest::TrackKind;
use crate::time::SessionTimestamp;
use crate::validation::{InvalidValue, NoFields, validate_range, validate_region};

const GAIN_RANGE_DB: std::ops::RangeInclusive<f64> = -120.0..=40.0;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum EditOperation {
    /// Covers a region of a video track.
    Mask(Region),
    /// Shows only a region of a video track.
    Crop(Region),
    /// Removes the payload of a video track at its publisher.
    #[serde(deserialize_with = "deserialize_no_fields")]
    Blank,
    /// Removes the payload of an audio track at its publisher.
    #[serde(deserialize_with = "deserialize_no_fields")]
    Mute,
    /// Changes the level of an audio track.
    Gain { gain_db: f64 },
    /// Ends an earlier edit of the same track.
    Clear { edit_id: EditId },
}

/// Serde ignores `deny_unknown_fields` for the unit variants of a tagged enum.
fn deserialize_no_fields<'de, D: Deserializer<'de>>(deserializer: D) -> Result<(), D::Error> {
    NoFields::deserialize(deserializer).map(|NoFields {}| ())
}

impl EditOperation {
    /// Returns whether the operation keeps content from leaving the publisher.
    pub fn hides_content(&self) -> bool {
        matches!(self, Self::Mask(_) | Self::Crop(_) | Self::Blank | Self::Mute)
    }

    /// Returns whether the publisher sends the affected frames without their payload.
    pub fn removes_payload(&self) -> bool {
        matches!(self, Self::Blank | Self::Mute)
    }

    /// Returns whether the operation is admitted beyond the limits on the number and rate of edits.
    pub fn is_exempt_from_limits(&self) -> bool {
        self.removes_payload() || matches!(self, Self::Clear { .. })
    }

    /// Checks the parameters, and that the operation applies to `kind`. A `clear` always passes.
    pub fn validate_for_track(&self, track: &str, kind: TrackKind) -> Result<(), InvalidValue> {
        let (type_name, expected_kind, result) = match self {
            Self::Mask(region) => ("mask", TrackKind::Video, validate_region(region)),
            Self::Crop(region) => ("crop", TrackKind::Video, validate_region(region)),
            Self::Blank => ("blank", TrackKind::Video, Ok(())),
            Self::Mute => ("mute", TrackKind::Audio, Ok(())),
            Self::Gain { gain_db } => {
                ("gain", TrackKind::Audio, validate_range("gain_db", *gain_db, GAIN_RANGE_DB))
            }
            Self::Clear { .. } => return Ok(()),
        };
        result.map_err(|error| error.nest_in("operation"))?;
        if kind != expected_kind {
            let kind_name = format!("{kind:?}").to_lowercase();
            let reason = format!("does not apply to the {kind_name} track={track:?}");
            return Err(InvalidValue::new("operation.type", type_name, reason));
        }
        Ok(())
    }
}

/// A committed edit command.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Edit {
    pub id: EditId,
    pub track: TrackId,
    /// The only incarnation of the publisher that may decide the command.
    pub incarnation: Incarnation,
    /// `None` targets the next frame, and the publisher chooses the timestamp.
    pub target: Option<SessionTimestamp>,
    pub operation: EditOperation,
    pub verdict: Verdict,
    /// For a `clear` that names no frame timestamp: the time of its request plus any offset. The
    /// publisher adds the delay of the track's input, and no verdict has an earlier target.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_target: Option<SessionTimestamp>,
}

/// The outcome of an edit command. Every value but `Pending` is final.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Pending,
    /// Applies to exactly the frames at or after `target`.
    Accepted {
        target: SessionTimestamp,
    },
    /// Applies to no frame.
    Refused(Refusal),
    /// In force from `target`, but a host that the directors cannot reach may deliver frames
    /// without it, from a process of the publisher that they cannot reach either.
    Indeterminate {
        target: SessionTimestamp,
    },
}

impl Verdict {
    /// Returns the timestamp from which the edit is in force, if it is.
    pub fn effective_target(&self) -> Option<SessionTimestamp> {
        match *self {
            Self::Accepted { target } | Self::Indeterminate { target } => Some(target),
            Self::Pending | Self::Refused(_) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// The publisher had sent a frame `late_by_us` after the target.
    TooLate { late_by_us: u64 },
    /// The publisher was down, or it has restarted and cannot rule out a frame at the target.
    PublisherUnavailable,
}

/// An edit in force from `target_timestamp_us`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct AppliedEdit {
    pub id: EditId,
    pub target_timestamp_us: SessionTimestamp,
    pub operation: EditOperation,
}
