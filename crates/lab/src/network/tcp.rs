//! The IP bytes of a loss-free TCP connection, for engines that see only its payload.

/// IPv4 and TCP headers with the timestamp option.
const HEADER_BYTES: usize = 52;
pub(super) const MTU_BYTES: usize = 1500;
pub(super) const SEGMENT_BYTES: usize = MTU_BYTES - HEADER_BYTES;

/// Returns the IP bytes that carry one write of `payload_bytes`.
pub fn compute_segment_bytes(payload_bytes: usize) -> u64 {
    (payload_bytes + payload_bytes.div_ceil(SEGMENT_BYTES) * HEADER_BYTES) as u64
}

/// Returns the IP bytes with which the receiver acknowledges every second segment and the last.
pub fn compute_acknowledgement_bytes(payload_bytes: usize) -> u64 {
    (payload_bytes.div_ceil(2 * SEGMENT_BYTES) * HEADER_BYTES) as u64
}
