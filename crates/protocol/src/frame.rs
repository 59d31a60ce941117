//! Frame messages of the host's WebSocket API.
//!
//! A message is a 4-byte big-endian metadata length, the JSON metadata, then the payload.

use std::sync::Arc;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::edit::{AppliedEdit, EditSet};
use crate::ids::Incarnation;
use crate::limits::MAX_FRAME_METADATA_BYTES;
use crate::time::SessionTimestamp;

const LENGTH_PREFIX_BYTES: usize = 4;

/// Metadata of a frame that a client publishes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct PublishMetadata {
    pub keyframe: bool,
    /// Capture time; the current session time if absent.
    pub timestamp_us: Option<SessionTimestamp>,
}

/// Metadata of a delivered frame.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FrameMetadata {
    /// `HOST/TRACK`.
    #[schema(value_type = String)]
    pub track: Arc<str>,
    pub incarnation: Incarnation,
    /// Counts the track's frames within `incarnation`, from 0.
    pub sequence: u64,
    pub timestamp_us: SessionTimestamp,
    pub keyframe: bool,
    /// The edits to apply, in order of ID. A `clear` and the edit that it ended are not listed.
    #[schema(value_type = Vec<AppliedEdit>)]
    pub edits: EditSet,
    /// 0 for the full-quality encoding.
    pub rendition: u8,
    /// True if the frame before this one was not delivered.
    pub gap: bool,
    /// True for audio that holds only silence or background noise. The publisher may omit the frames of
    /// the next 200 ms, which is no `gap`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub silent: bool,
    /// The host's estimate of the time from capture to delivery.
    pub delay_us: u32,
}

/// The edits that are in force on a track now, whether or not it sends frames.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TrackEdits {
    /// `HOST/TRACK`.
    #[schema(value_type = String)]
    pub track: Arc<str>,
    #[schema(value_type = Vec<AppliedEdit>)]
    pub edits: EditSet,
}

#[derive(Debug, thiserror::Error)]
pub enum FrameMessageError {
    #[error("frame message of {length} bytes is shorter than its 4-byte length prefix")]
    MissingPrefix { length: usize },
    #[error(
        "metadata_length={metadata_length} exceeds {limit} bytes, the rest of the message or the metadata limit"
    )]
    MetadataLength { metadata_length: usize, limit: usize },
    #[error("invalid frame metadata: {0}")]
    Metadata(#[from] serde_json::Error),
}

pub fn encode_frame_message(metadata: &impl Serialize, payload: &[u8]) -> Bytes {
    let mut message = Vec::with_capacity(payload.len() + 256);
    message.resize(LENGTH_PREFIX_BYTES, 0);
    serde_json::to_writer(&mut message, metadata).expect("frame metadata serializes to JSON");
    let metadata_length = (message.len() - LENGTH_PREFIX_BYTES) as u32;
    message[..LENGTH_PREFIX_BYTES].copy_from_slice(&metadata_length.to_be_bytes());
    message.extend_from_slice(payload);
    message.into()
}

/// The metadata of a frame message.
pub trait MessageMetadata: DeserializeOwned {
    const MAX_BYTES: usize;
}

impl MessageMetadata for PublishMetadata {
    const MAX_BYTES: usize = MAX_FRAME_METADATA_BYTES;
}

impl MessageMetadata for FrameMetadata {
    /// The director limits the number of edits.
    const MAX_BYTES: usize = usize::MAX;
}

/// Returns the metadata and the payload of `message`.
pub fn decode_frame_message<T: MessageMetadata>(
    message: &Bytes,
) -> Result<(T, Bytes), FrameMessageError> {
    let (prefix, rest) = message
        .split_first_chunk::<LENGTH_PREFIX_BYTES>()
        .ok_or(FrameMessageError::MissingPrefix { length: message.len() })?;
    let metadata_length = u32::from_be_bytes(*prefix) as usize;
    let limit = rest.len().min(T::MAX_BYTES);
    if metadata_length > limit {
        return Err(FrameMessageError::MetadataLength { metadata_length, limit });
    }
    let metadata = serde_json::from_slice(&rest[..metadata_length])?;
    Ok((metadata, message.slice(LENGTH_PREFIX_BYTES + metadata_length..)))
}
