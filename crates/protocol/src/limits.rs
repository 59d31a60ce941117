//! Limits that more than one component enforces.

use std::time::Duration;

/// A frame older than this, measured from capture, is neither forwarded nor delivered.
pub const DELIVERY_DEADLINE: Duration = Duration::from_millis(400);

/// Hosts in one session, relay nodes included. A route indexes its nodes with `u8`.
pub const MAX_HOSTS_PER_SESSION: usize = 250;
pub const MAX_TRACKS_PER_HOST: usize = 64;
/// Lower renditions of one track, not counting the full-quality encoding.
pub const MAX_RENDITIONS_PER_TRACK: usize = 3;
/// The width and the height of a rendition's size.
pub const RENDITION_PIXEL_RANGE: std::ops::RangeInclusive<u32> = 16..=3840;
/// Edits of one track that are pending, scheduled or applied and not yet cleared. A `blank`, a
/// `mute` and a `clear` are admitted beyond it.
pub const MAX_EDITS_PER_TRACK: usize = 32_768;
pub const MAX_OPERATIONS_PER_CHANGE: usize = 20_000;
/// UTF-8 bytes in the name of a session, host, track, rendition, slot or scene.
pub const MAX_NAME_BYTES: usize = 128;
/// UTF-8 bytes in another spelling of a name. A character's equivalent has up to 4 times its bytes.
pub const MAX_SPELLING_BYTES: usize = 4 * MAX_NAME_BYTES;
pub const MAX_SLOTS_PER_LAYOUT: usize = 128;
pub const MAX_LABEL_BYTES: usize = 512;
/// Bounds the time for which one change blocks the state machine. Admits storing and taking scenes
/// of the greatest total size.
pub const MAX_CHANGE_COST: usize = 250_000;
/// Payload bytes of one frame.
pub const MAX_FRAME_BYTES: usize = 2 << 20;
/// JSON metadata bytes of one published frame.
pub const MAX_FRAME_METADATA_BYTES: usize = 128 << 10;
/// Bytes of one HTTP request body or scenario file.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;
/// Exceeds the export of a manifest at the limits, whose table headers repeat the names.
pub const MAX_SHOW_FILE_BYTES: usize = 512 << 20;
