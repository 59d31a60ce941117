//! Recognizes video payloads that have no picture, so that a `mask` or `crop` has nothing to remove.

const MAX_HEADER_BYTES: usize = 64;
const MAX_PATTERN_BYTES: usize = 64;
/// A picture of one color repeats a pixel of at most this size.
const MAX_PIXEL_BYTES: usize = 4;
/// The header, trailer and repeated pattern that a source may use if it declares synthetic video.
const MAX_DECLARED_HEADER_BYTES: usize = 512;
const MAX_DECLARED_TRAILER_BYTES: usize = 64;
const MAX_DECLARED_PATTERN_BYTES: usize = 256;
const SAMPLE_COUNT: usize = 256;
/// 3.5% of the pairs of random bytes differ by at most this, and most neighboring pixels do.
const MAX_NEIGHBOR_DIFFERENCE: u8 = 4;

/// Random filler looks like compressed video, so it counts only if the source `is_declared` as
/// synthetic.
pub(super) fn is_synthetic_payload(payload: &[u8], is_declared: bool) -> bool {
    if is_declared { !has_raw_pixels(payload) } else { is_padded_header(payload) }
}

/// Returns whether all but the first bytes repeat a pattern, which leaves no room for a picture.
fn is_padded_header(payload: &[u8]) -> bool {
    let padding = payload.get(MAX_HEADER_BYTES..).unwrap_or_default();
    has_period(padding, MAX_PATTERN_BYTES) && !has_period(payload, MAX_PIXEL_BYTES)
}

/// Returns whether most bytes resemble those of the next pixel, without being padding.
fn has_raw_pixels(payload: &[u8]) -> bool {
    let end = payload.len().saturating_sub(MAX_DECLARED_TRAILER_BYTES);
    let body = payload.get(MAX_DECLARED_HEADER_BYTES..end).unwrap_or_default();
    let is_smooth = |pixel_bytes: usize| {
        let pairs = body.windows(pixel_bytes + 1).step_by(body.len() / SAMPLE_COUNT);
        let is_similar =
            |pair: &&[u8]| pair[0].abs_diff(pair[pixel_bytes]) <= MAX_NEIGHBOR_DIFFERENCE;
        2 * pairs.clone().filter(is_similar).count() > pairs.len()
    };
    body.len() >= 2 * MAX_DECLARED_PATTERN_BYTES
        && (1..=MAX_PIXEL_BYTES).any(is_smooth)
        && !has_period(body, MAX_DECLARED_PATTERN_BYTES)
}

/// Requires two repetitions.
fn has_period(bytes: &[u8], max_period: usize) -> bool {
    let mut periods = 1..=max_period.min(bytes.len() / 2);
    periods.any(|period| bytes[period..] == bytes[..bytes.len() - period])
}
