//! Tells raw pixels from the filler of a synthetic frame, which has no picture to hide.
//!
//! Filler is random, text, or a repeated pattern. A picture is none of these, and many of its bytes
//! resemble those of the next pixel.

/// What a synthetic frame may have around its filler.
const MAX_HEADER_BYTES: usize = 512;
const MAX_TRAILER_BYTES: usize = 64;
const MAX_PATTERN_BYTES: usize = 256;
/// Planar and packed formats of up to 16 bits for each component.
const PIXEL_BYTES: [usize; 6] = [1, 2, 3, 4, 6, 8];
const SAMPLE_COUNT: usize = 256;
/// 3.5% of the pairs of random bytes differ by at most this, and over a quarter of a picture's do.
const MAX_NEIGHBOR_DIFFERENCE: u8 = 4;

pub(super) fn has_raw_pixels(payload: &[u8]) -> bool {
    let end = payload.len().saturating_sub(MAX_TRAILER_BYTES);
    let body = payload.get(MAX_HEADER_BYTES..end).unwrap_or_default();
    body.len() >= 2 * MAX_PATTERN_BYTES
        && PIXEL_BYTES.into_iter().any(|pixel_bytes| is_smooth(body, pixel_bytes))
        && !has_period(body)
        && !body.iter().all(|byte| byte.is_ascii_alphanumeric() || b" ,;:+/=".contains(byte))
        && !is_counter(body)
}

/// Returns whether `payload` is empty, or a repeated pattern between a short header and trailer.
pub(super) fn is_padding(payload: &[u8]) -> bool {
    let end = payload.len().saturating_sub(MAX_TRAILER_BYTES);
    let body = payload.get(MAX_TRAILER_BYTES..end).unwrap_or_default();
    payload.is_empty() || body.len() >= MAX_PATTERN_BYTES && has_period(body)
}

/// Requires two repetitions.
fn has_period(bytes: &[u8]) -> bool {
    let mut periods = 1..=MAX_PATTERN_BYTES.min(bytes.len() / 2);
    periods.any(|period| bytes[period..] == bytes[..bytes.len() - period])
}

fn is_smooth(bytes: &[u8], pixel_bytes: usize) -> bool {
    // An even step would sample only one byte of each 16-bit component.
    let pairs = bytes.windows(pixel_bytes + 1).step_by((bytes.len() / SAMPLE_COUNT) | 1);
    let is_similar = |pair: &&[u8]| pair[0].abs_diff(pair[pixel_bytes]) <= MAX_NEIGHBOR_DIFFERENCE;
    4 * pairs.clone().filter(is_similar).count() > pairs.len()
}

/// Returns whether `bytes` are words of 16, 32 or 64 bits that increase by a constant.
fn is_counter(bytes: &[u8]) -> bool {
    let has_constant_step = |bytes: &[u8], word_bytes: usize, is_big_endian: bool| {
        let push_byte = |word: u64, byte: &u8| word >> 8 | u64::from(*byte) << 56;
        let words = bytes.chunks_exact(word_bytes).map(|word| match is_big_endian {
            true => word.iter().rev().fold(0, push_byte),
            false => word.iter().fold(0, push_byte),
        });
        let mut steps =
            words.clone().zip(words.skip(1)).map(|(word, next)| next.wrapping_sub(word));
        let first = steps.next();
        steps.all(|step| Some(step) == first)
    };
    [2, 4, 8].into_iter().any(|word_bytes| {
        (0..word_bytes).any(|offset| {
            [false, true].into_iter().any(|it| has_constant_step(&bytes[offset..], word_bytes, it))
        })
    })
}
