//! Carries a synthetic frame as the padding of a silent Opus packet (RFC 6716, section 3.2.5), so
//! that a compositor can play the lab's audio.

/// One padded CELT frame of 20 ms.
const HEADER: [u8; 2] = [0xfb, 0x41];
const SILENT_FRAME: [u8; 2] = [0xff, 0xfe];
/// A length byte with this value adds 254 bytes of padding, and is followed by another.
const CONTINUATION: u8 = 255;

/// Returns a packet of `length` bytes. `encode_padding` gets the length of the padding.
pub fn encode_packet(length: usize, encode_padding: impl FnOnce(usize) -> Vec<u8>) -> Vec<u8> {
    let variable_length = length.saturating_sub(HEADER.len() + 1 + SILENT_FRAME.len());
    let (continuation_count, remainder) = (variable_length / 255, variable_length % 255);
    let length_bytes = [vec![CONTINUATION; continuation_count], vec![remainder as u8]].concat();
    let padding = encode_padding(variable_length - continuation_count);
    [&HEADER, &length_bytes[..], &SILENT_FRAME, &padding].concat()
}

pub fn find_padding(packet: &[u8]) -> Option<&[u8]> {
    let body = packet.strip_prefix(&HEADER)?;
    let last_length_index = body.iter().position(|byte| *byte != CONTINUATION)?;
    body[last_length_index + 1..].strip_prefix(&SILENT_FRAME)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_has_the_requested_length_and_states_that_of_its_padding() {
        for (length, expected_length_bytes) in [(160, &[155][..]), (259, &[254]), (260, &[255, 0])]
        {
            let packet = encode_packet(length, |length| vec![7; length]);
            assert_eq!(packet.len(), length);
            assert!(packet[2..].starts_with(expected_length_bytes));
            let stated: usize =
                expected_length_bytes.iter().map(|it| usize::from(*it).min(254)).sum();
            assert_eq!(find_padding(&packet), Some(&vec![7; stated][..]));
        }
    }
}
