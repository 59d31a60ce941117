//! Tells encoded video from synthetic payloads, which have no pixels to hide.
//!
//! Each signature has about 32 bits or more, so that no checksum or counter matches it.

const START_CODE: [u8; 3] = [0, 0, 1];
const IVF_HEADER_BYTES: usize = 12;
const TRANSPORT_PACKET_BYTES: usize = 188;

/// Returns whether `payload` is a keyframe, an image or a container in a format other than Annex B
/// H.264.
pub(super) fn has_video_signature(payload: &[u8]) -> bool {
    let has_magic_number = match payload {
        // VP8 and VP9.
        [tag, _, _, 0x9d, 0x01, 0x2a, _, width, _, height, ..] => {
            tag & 0x09 == 0 && (width | height) & 0xe0 == 0
        }
        [header, 0x49, 0x83, 0x42, ..] => header & 0xcc == 0x80,
        [0xb0..=0xb1, 0x24 | 0xa4, 0xc1, 0xa1, ..] => true,
        // JPEG, JPEG 2000, PNG, GIF, WebP, Matroska, IVF and FLV.
        [0xff, 0xd8, 0xff, 0xc0 | 0xc4 | 0xdb | 0xe0 | 0xe1 | 0xfe, ..]
        | [0xff, 0x4f, 0xff, 0x51, ..]
        | [0x89, b'P', b'N', b'G', ..]
        | [b'G', b'I', b'F', b'8', ..]
        | [b'R', b'I', b'F', b'F', ..]
        | [0x1a, 0x45, 0xdf, 0xa3, ..]
        | [0x1f, 0x43, 0xb6, 0x75, ..]
        | [b'D', b'K', b'I', b'F', ..]
        | [b'F', b'L', b'V', 1, ..] => true,
        // MP4 and ProRes.
        _ => matches!(payload.get(4..8), Some(b"ftyp" | b"styp" | b"moof" | b"jP  " | b"icpf")),
    };
    has_magic_number
        || has_sequence_header(payload)
        || is_length_prefixed_keyframe(payload)
        || is_av1_keyframe(payload)
        || is_transport_stream(payload)
}

/// Returns whether `payload` starts as x264 and x265 start each frame. A counter matches at most
/// once, so this says nothing about the frames that follow.
pub(super) fn has_long_start_code(payload: &[u8]) -> bool {
    match payload {
        // An H.265 header of the base layer, or that of an H.264 slice, SEI or delimiter.
        [0, 0, 0, 1, header, 1..=7, _, ..] if header & 0x81 == 0 && *header > 0 => true,
        [0, 0, 0, 1, header, 1..=0xff, ..] => matches!(header & 0x9f, 1 | 5 | 6 | 9),
        _ => false,
    }
}

/// Returns whether `payload` has the syntax of a frame between two with a signature. About 3% of
/// random payloads have it too, but each frame of such a stream does.
pub(super) fn has_inter_frame_syntax(payload: &[u8]) -> bool {
    is_bare_inter_frame(payload) || is_container_block(payload)
}

fn is_bare_inter_frame(payload: &[u8]) -> bool {
    let is_vp9 = match payload {
        // Profiles 0 to 2, error resilient or without a reset of the frame context.
        [0x85 | 0x87 | 0x95 | 0x97 | 0xa5 | 0xa7, ..]
        | [0x84 | 0x86 | 0x94 | 0x96 | 0xa4 | 0xa6, 0..=0x7f, ..] => true,
        // Profile 3.
        [0xb2..=0xb3, ..] => true,
        // `show_existing_frame`.
        [header] | [header, _] => header & 0xc0 == 0x80,
        _ => false,
    };
    let has_start_code = matches!(payload, [0, 0, 1, ..] | [0, 0, 0, 1, ..]);
    is_vp9
        || has_start_code
        || is_vp8_inter_frame(payload)
        || std::iter::successors(skip_av1_unit(payload), |rest| skip_av1_unit(rest))
            .any(<[u8]>::is_empty)
        || has_length_prefixed_unit(payload, |unit| {
            matches!(unit, [0x01 | 0x21 | 0x41 | 0x61, 0x80..=0xff, ..] | [6 | 9, ..])
                || matches!(unit, [0..=0x12, 1..=7, 0x80..=0xff, ..])
        })
}

/// The frame tag has the type, a version of up to 3 and the size of the first partition.
fn is_vp8_inter_frame(payload: &[u8]) -> bool {
    let [first, second, third, partitions @ ..] = payload else { return false };
    let partition_bytes = u32::from_le_bytes([*first, *second, *third, 0]) as usize >> 5;
    first & 0x09 == 1 && (1..=partitions.len()).contains(&partition_bytes)
}

/// Recognizes a Matroska block, an FLV video tag, and an IVF frame by its size field.
fn is_container_block(payload: &[u8]) -> bool {
    match payload {
        [0xa3, ..] => true,
        [9, high, middle, low, rest @ ..] if rest.get(4..7) == Some(&[0; 3]) => {
            u32::from_be_bytes([0, *high, *middle, *low]) as usize + 15 == payload.len()
        }
        _ => payload.split_at_checked(IVF_HEADER_BYTES).is_some_and(|(header, frame)| {
            header.starts_with(&(frame.len() as u32).to_le_bytes()) && is_bare_inter_frame(frame)
        }),
    }
}

/// Recognizes H.265, MPEG-1, MPEG-2 and MPEG-4 part 2 by two of their start codes.
fn has_sequence_header(payload: &[u8]) -> bool {
    let has_unit = |header: &[u8]| {
        let mut windows = payload.windows(START_CODE.len() + header.len());
        windows.any(|bytes| bytes.starts_with(&START_CODE) && bytes.ends_with(header))
    };
    match payload {
        [0, 0, 1, 0xb3, ..] => has_unit(&[0xb8]) || has_unit(&[0xb5]),
        [0, 0, 1, 0xb0, ..] => has_unit(&[0xb6]),
        [0, 0, 1, ..] | [0, 0, 0, 1, ..] => has_unit(&[0x40, 1]) && has_unit(&[0x42, 1]),
        _ => false,
    }
}

/// Recognizes H.264 and H.265 as MP4 stores them, and as WebCodecs encodes them by default.
fn is_length_prefixed_keyframe(payload: &[u8]) -> bool {
    has_length_prefixed_unit(payload, |unit| {
        matches!(
            unit,
            [0x25 | 0x45 | 0x65, 0x80..=0xff, ..] | [0x26 | 0x28 | 0x2a, 1, 0x80..=0xff, ..]
        )
    })
}

/// Requires lengths that add up to that of `payload`.
fn has_length_prefixed_unit(mut payload: &[u8], predicate: impl Fn(&[u8]) -> bool) -> bool {
    let mut has_unit = false;
    while let Some((length, rest)) = payload.split_first_chunk()
        && let Some((unit, rest)) = rest.split_at_checked(u32::from_be_bytes(*length) as usize)
        && !unit.is_empty()
    {
        has_unit |= predicate(unit);
        payload = rest;
    }
    has_unit && payload.is_empty()
}

/// Requires a sequence header, and OBU sizes that add up to the length of `payload`.
fn is_av1_keyframe(payload: &[u8]) -> bool {
    const TEMPORAL_DELIMITER: [u8; 2] = [0x12, 0];
    const SEQUENCE_HEADER: u8 = 0x0a;
    let units = payload.strip_prefix(&TEMPORAL_DELIMITER).unwrap_or(payload);
    matches!(units, [SEQUENCE_HEADER, 3..=0x3f, ..])
        && std::iter::successors(skip_av1_unit(units), |rest| skip_av1_unit(rest))
            .skip(1)
            .any(<[u8]>::is_empty)
}

fn skip_av1_unit(units: &[u8]) -> Option<&[u8]> {
    let (header, rest) = units.split_first().filter(|(header, _)| *header & 0x83 == 0x02)?;
    let rest = rest.get(usize::from(header & 0x04 != 0)..)?;
    let (digits, data) = rest.split_at(rest.iter().take(4).position(|byte| *byte < 0x80)? + 1);
    data.get(digits.iter().rfold(0, |size, digit| size << 7 | usize::from(digit & 0x7f))..)
}

fn is_transport_stream(payload: &[u8]) -> bool {
    let (packets, rest) = payload.as_chunks::<TRANSPORT_PACKET_BYTES>();
    // Scrambling bits of 0 exclude a payload that repeats the sync byte.
    let is_packet = |packet: &[u8; TRANSPORT_PACKET_BYTES]| packet[0] == 0x47 && packet[3] < 0x40;
    rest.is_empty() && packets.len() >= 3 && packets.iter().all(is_packet)
}
