//! Limits that more than one component enforces.

use std::time::Duration;

/// A frame older than this, measured from capture, is neither forwarded nor delivered.
pub const DELIVERY_DEADLINE: Duration = Duration::from_millis(400);
/// How far a published frame's timestamp may be ahead of the session clock. The host holds the frame.
pub const MAX_TIMESTAMP_LEAD: Duration = Duration::from_secs(2);
/// How long before its timestamp a frame may reach a peer or a local reader. Only one that precedes
/// a due frame in decode order does so at all.
pub const MAX_SENT_FRAME_LEAD: Duration = Duration::from_millis(500);

/// Hosts in one session, relay nodes included. A route indexes them and the pool relays with `u8`.
pub const MAX_HOSTS_PER_SESSION: usize = 250;
pub const MAX_POOL_RELAYS_PER_SESSION: usize = 4;
/// The uplink limit of a pool machine, which gives each of its sessions at least the lower bound.
pub const POOL_UPLINK_RANGE_BPS: std::ops::RangeInclusive<u64> = 2_000_000..=100_000_000_000;
pub const MAX_TRACKS_PER_HOST: usize = 64;
/// Lower renditions of one track, not counting the full-quality encoding.
pub const MAX_RENDITIONS_PER_TRACK: usize = 3;
/// The width and the height of a rendition's size.
pub const RENDITION_PIXEL_RANGE: std::ops::RangeInclusive<u32> = 16..=3840;
/// The width and the height of a layout's canvas.
pub const CANVAS_PIXEL_RANGE: std::ops::RangeInclusive<u32> = 16..=8192;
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

/// Returns the number of sessions that a pool machine with `uplink_limit_bps` serves at most.
pub fn compute_max_pool_sessions(uplink_limit_bps: u64) -> usize {
    (uplink_limit_bps / POOL_UPLINK_RANGE_BPS.start()).min(1000) as usize
}
