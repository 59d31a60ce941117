//! Why a frame was not published.

use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::time::SessionTimestamp;

use super::StageError;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PublishError {
    #[error("the host has not joined its session yet, or is verifying its clock after a pause")]
    NotJoined,
    #[error("track={track:?} is not a track of this host in the manifest")]
    UnknownTrack { track: String },
    #[error("rendition={rendition:?} is not a rendition of track={track:?}")]
    UnknownRendition { track: String, rendition: String },
    #[error("payload_bytes={payload_bytes} exceeds the frame limit of {MAX_FRAME_BYTES} bytes")]
    FrameTooLarge { payload_bytes: usize },
    #[error(
        "payload_bytes={payload_bytes} exceeds {limit_bytes}, the most that the uplink can send to each of this track's {copy_count} direct receivers within the deadline"
    )]
    FrameExceedsUplink { payload_bytes: usize, limit_bytes: usize, copy_count: usize },
    #[error(
        "timestamp_us={timestamp} is outside {oldest}..={newest}, the deliverable range of the session clock"
    )]
    TimestampOutOfRange {
        timestamp: SessionTimestamp,
        oldest: SessionTimestamp,
        newest: SessionTimestamp,
    },
    #[error("frame withheld, because it may have waited over 400 ms while the host was paused")]
    UnknownFrameAge,
    #[error(
        "frame withheld, because it may have been captured under an edit, a break or talkback that has ended; if this lasts and the encoder is live, run trackmesh edit confirm-input (confirm_input)"
    )]
    PrecedesClear,
    #[error(
        "frame withheld, because its track has had an edit, a break or talkback, and the host missed the encoder's start or lost its time; restart the encoder or, if it is live, run trackmesh edit confirm-input (confirm_input)"
    )]
    UnverifiedInput,
    #[error("frame withheld until edit_id={edit}, sent before this host restarted, has a verdict")]
    EditUnsettled { edit: EditId },
    #[error(
        "frame withheld until timestamp_us={target}, where an edit for the next frame starts because an earlier frame had a timestamp that far ahead"
    )]
    PrecedesNextFrameEdit { target: SessionTimestamp },
    #[error("frame withheld, because it may show what an edit hides, and {0}")]
    StageUnavailable(StageError),
    #[error(
        "frame withheld from an edit until the first keyframe after it, because it may hold a picture and is not H.264 in Annex B; if the payloads hold no picture, add format=opaque to the URL of /v1/publish"
    )]
    UndeclaredFormat,
}
