//! The channel layout of AAC in ADTS (ISO/IEC 14496-3, section 4.4), and frames with that layout.

use adts_reader::{AdtsHeader, ProtectionIndicator};
use bytes::Bytes;
use h264_reader::rbsp::{BitRead, BitReader, BitWrite, BitWriter};

const HEADER_BYTES: usize = 7;
const PROTECTION_ABSENT_FLAG: u8 = 1;
const MAX_FRAME_BYTES: usize = (1 << 13) - 1;
/// The `adts_buffer_fullness` of a variable bitrate.
const VARIABLE_BITRATE: u64 = 0x7ff;

/// A channel without scale factor bands.
const SILENT_CHANNEL: BitField = (22, 0);

/// Values of `id_syn_ele`.
const SINGLE_CHANNEL: u8 = 0;
const CHANNEL_PAIR: u8 = 1;
const LOW_FREQUENCY: u8 = 3;
const PROGRAM_CONFIG: u8 = 5;
const END: u8 = 7;

/// An `id_syn_ele` and an `element_instance_tag`.
type ChannelElement = (u8, u8);

/// The elements of `channel_configuration` 1 to 7.
const STANDARD_LAYOUTS: [&[ChannelElement]; 7] = [
    &[(SINGLE_CHANNEL, 0)],
    &[(CHANNEL_PAIR, 0)],
    &[(SINGLE_CHANNEL, 0), (CHANNEL_PAIR, 0)],
    &[(SINGLE_CHANNEL, 0), (CHANNEL_PAIR, 0), (SINGLE_CHANNEL, 1)],
    &[(SINGLE_CHANNEL, 0), (CHANNEL_PAIR, 0), (CHANNEL_PAIR, 1)],
    &[(SINGLE_CHANNEL, 0), (CHANNEL_PAIR, 0), (CHANNEL_PAIR, 1), (LOW_FREQUENCY, 0)],
    &[
        (SINGLE_CHANNEL, 0),
        (CHANNEL_PAIR, 0),
        (CHANNEL_PAIR, 1),
        (CHANNEL_PAIR, 2),
        (LOW_FREQUENCY, 0),
    ],
];

/// Returns the `program_config_element` that starts `block`, which ends at a byte boundary, and
/// the channel elements that it lists.
fn parse_program_config(block: &[u8]) -> Option<(&[u8], Vec<ChannelElement>)> {
    let mut bits = BitReader::new(block);
    let mut read_field = |bit_count| bits.read_var::<u16>(bit_count, "program_config_element").ok();
    if read_field(3)? != u16::from(PROGRAM_CONFIG) {
        return None;
    }
    // The instance tag, object type and sampling frequency.
    read_field(10)?;
    let positional_count = read_field(4)? + read_field(4)? + read_field(4)?;
    let [low_frequency_count, data_count, coupling_count] =
        [read_field(2)?, read_field(3)?, read_field(4)?];
    for mixdown_bits in [4, 4, 3] {
        if read_field(1)? == 1 {
            read_field(mixdown_bits)?;
        }
    }
    let mut elements = Vec::new();
    for index in 0..positional_count + low_frequency_count {
        let element_id =
            if index < positional_count { read_field(1)? as u8 } else { LOW_FREQUENCY };
        elements.push((element_id, read_field(4)? as u8));
    }
    let bit_count = bits.bits_read() + u64::from(4 * data_count + 5 * coupling_count);
    let comment_offset = bit_count.div_ceil(8) as usize;
    let comment_bytes = usize::from(*block.get(comment_offset)?);
    Some((block.get(..=comment_offset + comment_bytes)?, elements))
}

fn parse_header(frame: &[u8]) -> Option<AdtsHeader<'_>> {
    // `from_bytes` panics on an empty slice.
    frame.first()?;
    AdtsHeader::from_bytes(frame).ok()
}

/// Returns a frame without a CRC, with the fixed header of `template`.
fn build_frame(template: &[u8], block_count: u8, parts: [&[u8]; 2]) -> Option<Bytes> {
    let frame_bytes = HEADER_BYTES + parts[0].len() + parts[1].len();
    let variable_header =
        (frame_bytes as u64) << 13 | VARIABLE_BITRATE << 2 | u64::from(block_count - 1);
    let mut header: [u8; HEADER_BYTES] = *variable_header.to_be_bytes().last_chunk()?;
    header[..3].copy_from_slice(&template[..3]);
    header[1] |= PROTECTION_ABSENT_FLAG;
    header[3] |= template[3] & 0xf0;
    (frame_bytes <= MAX_FRAME_BYTES).then(|| [&header, parts[0], parts[1]].concat().into())
}

/// Returns `frame` without a CRC, or `None` if checksums and offsets separate its blocks.
pub fn remove_checksum(frame: &[u8]) -> Option<Bytes> {
    let header = parse_header(frame)?;
    let block_count = header.number_of_raw_data_blocks_in_frame();
    if block_count > 1 && header.protection() == ProtectionIndicator::CrcPresent {
        return None;
    }
    build_frame(frame, block_count, [&[], header.payload().ok()?])
}

/// Returns one block of silence with the sample rate and channels of `frame`.
pub fn build_silent_frame(frame: &[u8]) -> Option<Bytes> {
    build_frame_with_layout(frame, |_| None)
}

/// The length in bits and the value of a syntax element.
pub type BitField = (u32, u32);

/// Returns one block with the sample rate and channels of `frame`. `encode_channel` returns the
/// `individual_channel_stream` that has the given weights of a left and a right input. It is called
/// for the first channel pair or, without one, for the first channel. The others are silent.
pub fn build_frame_with_layout(
    frame: &[u8],
    mut encode_channel: impl FnMut([f32; 2]) -> Option<Vec<BitField>>,
) -> Option<Bytes> {
    let header = parse_header(frame)?;
    let (program_config, elements) = match u8::from(header.channel_configuration()).checked_sub(1) {
        Some(index) => (&[][..], STANDARD_LAYOUTS.get(usize::from(index))?.to_vec()),
        None => parse_program_config(header.payload().ok()?)?,
    };
    let mut block = Vec::new();
    let mut bits = BitWriter::new(&mut block);
    let audible_index = elements.iter().position(|(id, _)| *id == CHANNEL_PAIR).unwrap_or(0);
    for (index, (element_id, tag)) in elements.into_iter().enumerate() {
        bits.write::<7, _>(element_id << 4 | tag).ok()?;
        let channel_weights: &[_] = if element_id == CHANNEL_PAIR {
            // `common_window`.
            bits.write_bit(false).ok()?;
            &[[1.0, 0.0], [0.0, 1.0]]
        } else {
            &[[0.5, 0.5]]
        };
        for weights in channel_weights {
            let fields = (index == audible_index).then(|| encode_channel(*weights)).flatten();
            for (bit_count, value) in fields.unwrap_or_else(|| vec![SILENT_CHANNEL]) {
                bits.write_var(bit_count, value).ok()?;
            }
        }
    }
    // The stop bit of the trailing bits is the last bit of `END`.
    bits.write::<2, _>(END >> 1).and_then(|()| bits.write_rbsp_trailing_bits()).ok()?;
    build_frame(frame, 1, [program_config, &block])
}

/// The layout of a stream with `channel_configuration` 0, which ffmpeg sends in one frame only.
#[derive(Default)]
pub struct ChannelLayoutCache {
    program_config: Option<Vec<u8>>,
}

impl ChannelLayoutCache {
    /// Returns `frame` with its channel layout, or `None` if that is unknown or does not fit.
    pub fn complete_frame(&mut self, frame: &Bytes) -> Option<Bytes> {
        let header = parse_header(frame)?;
        if u8::from(header.channel_configuration()) != 0 {
            return Some(frame.clone());
        }
        let (blocks, block_count) =
            (header.payload().ok()?, header.number_of_raw_data_blocks_in_frame());
        // Checksums and offsets then separate the blocks.
        if block_count > 1 && header.protection() == ProtectionIndicator::CrcPresent {
            return None;
        }
        if let Some((program_config, _)) = parse_program_config(blocks) {
            self.program_config = Some(program_config.to_vec());
            return Some(frame.clone());
        }
        build_frame(frame, block_count, [self.program_config.as_ref()?, blocks])
    }
}
