//! The encapsulation of Opus in MPEG-TS, as ffmpeg reads and writes it.

pub(super) const REGISTRATION_DESCRIPTOR_TAG: u8 = 0x05;
pub(super) const FORMAT_IDENTIFIER: &[u8] = b"Opus";
pub(super) const EXTENSION_DESCRIPTOR_TAG: u8 = 0x7f;
/// The first byte of the extension descriptor. The second is 1 for mono or 2 for stereo.
pub(super) const CHANNEL_CONFIGURATION_TAG: u8 = 0x80;

const CONTROL_HEADER_PREFIX: u16 = 0x7fe0;
const CONTROL_HEADER_PREFIX_MASK: u16 = 0xffe0;
/// Each of these two flags announces a 2-byte field.
const TRIM_FLAGS: u16 = 0x18;
const EXTENSION_FLAG: u16 = 0x04;

/// Returns whether `bytes` starts with a control header, or is too short to tell.
pub(super) fn may_start_access_unit(bytes: &[u8]) -> bool {
    bytes.first_chunk().is_none_or(|header| {
        u16::from_be_bytes(*header) & CONTROL_HEADER_PREFIX_MASK == CONTROL_HEADER_PREFIX
    })
}

/// Removes one access unit from `input` and returns its Opus packet, or `None` if it is incomplete.
pub(super) fn read_access_unit<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let header = u16::from_be_bytes(input.split_off(..2)?.try_into().ok()?);
    let last_length_index = input.iter().position(|&byte| byte != u8::MAX)?;
    let length_bytes = input.split_off(..=last_length_index)?;
    let packet_length: usize = length_bytes.iter().copied().map(usize::from).sum();
    input.split_off(..2 * (header & TRIM_FLAGS).count_ones() as usize)?;
    if header & EXTENSION_FLAG != 0 {
        let extension_length = *input.split_off_first()?;
        input.split_off(..usize::from(extension_length))?;
    }
    input.split_off(..packet_length)
}

pub(crate) fn build_access_unit(packet: &[u8]) -> Vec<u8> {
    let length_prefix = vec![u8::MAX; packet.len() / 255];
    let last_length_byte = [(packet.len() % 255) as u8];
    [&CONTROL_HEADER_PREFIX.to_be_bytes()[..], &length_prefix, &last_length_byte, packet].concat()
}
