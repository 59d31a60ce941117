//! What a player needs beside the samples to show a picture, which each output takes from the source.

use std::io::Write;

use h264_reader::nal::sei::{HeaderType, SeiReader};
use h264_reader::nal::sps::{ColourDescription, SeqParameterSet};
use h264_reader::nal::{Nal, RefNal};
use h264_reader::rbsp::ByteWriter;
use trackmesh_protocol::stage::PictureSize;

const BT_709: u8 = 1;
const UNSPECIFIED: u8 = 2;
const SEI_HEADER: [u8; 5] = [0, 0, 0, 1, 6];
const RBSP_STOP_BYTE: u8 = 0x80;
const REGISTERED_DATA_TYPE: u8 = 4;
/// Starts the registered user data of ATSC A/53 captions.
const CAPTION_PREFIX: &[u8] = b"\xb5\x00\x31GA94\x03";
/// Exceeds 31 caption pairs, the most of one message.
const MAX_MESSAGE_BYTES: usize = 128;
/// Exceeds the captions of the pictures that an output leaves out in a row.
const MAX_CAPTION_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq)]
pub struct DisplayFormat {
    pub is_full_range: bool,
    /// The primaries, the transfer characteristics and the matrix.
    pub colors: [u8; 3],
    /// The width and the height of one pixel.
    pub sample_aspect_ratio: Option<(u16, u16)>,
}

impl From<&SeqParameterSet> for DisplayFormat {
    fn from(sps: &SeqParameterSet) -> Self {
        let vui = sps.vui_parameters.as_ref();
        let signal_type = vui.and_then(|vui| vui.video_signal_type.as_ref());
        let list_colors = |it: &ColourDescription| {
            [it.colour_primaries, it.transfer_characteristics, it.matrix_coefficients]
        };
        let colors = signal_type.and_then(|it| it.colour_description.as_ref());
        Self {
            is_full_range: signal_type.is_some_and(|it| it.video_full_range_flag),
            colors: colors.map_or([UNSPECIFIED; 3], list_colors),
            sample_aspect_ratio: vui.and_then(|vui| vui.aspect_ratio_info.as_ref()?.get()),
        }
    }
}

impl DisplayFormat {
    pub fn has_colors(self) -> bool {
        self.colors != [UNSPECIFIED; 3]
    }

    pub fn get_black_luma(self) -> u8 {
        if self.is_full_range { 0 } else { 16 }
    }

    /// Players infer unspecified colors from the size, so a reduced HD picture has to state them.
    pub fn adapt_to_size(mut self, source_size: PictureSize, size: PictureSize) -> Self {
        if size != source_size && (source_size.width >= 1280 || source_size.height > 576) {
            self.colors = self.colors.map(|it| if it == UNSPECIFIED { BT_709 } else { it });
        }
        self
    }
}

/// The SEI messages of one picture that outputs repeat. Others could describe hidden pixels.
#[derive(Clone, Default)]
pub struct DisplayMessages {
    /// The payloads of the captions.
    captions: Vec<Vec<u8>>,
    /// The types and payloads of the messages that hold until the next IDR picture.
    properties: Vec<(u8, Vec<u8>)>,
    /// Whether this picture has one of `properties` itself.
    has_new_property: bool,
}

impl DisplayMessages {
    /// Keeps only what the next picture in decode order inherits.
    pub fn start_picture(&mut self, is_idr: bool) {
        self.captions.clear();
        self.properties.retain(|_| !is_idr);
        self.has_new_property = is_idr;
    }

    pub fn record_unit(&mut self, unit: &[u8]) {
        let (unit, mut scratch) = (RefNal::new(unit, &[], true), Vec::new());
        let mut reader = SeiReader::from_rbsp_bytes(unit.rbsp_bytes(), &mut scratch);
        while let Ok(Some(message)) = reader.next() {
            let payload_type = match message.payload_type {
                _ if message.payload.len() > MAX_MESSAGE_BYTES => continue,
                HeaderType::UserDataRegisteredItuTT35 => {
                    if message.payload.starts_with(CAPTION_PREFIX)
                        && self.captions.len() < MAX_CAPTION_COUNT
                    {
                        self.captions.push(message.payload.to_vec());
                    }
                    continue;
                }
                HeaderType::FramePackingArrangement => 45,
                HeaderType::DisplayOrientation => 47,
                HeaderType::MasteringDisplayColourVolume => 137,
                // The content light level.
                HeaderType::ReservedSeiMessage(144) => 144,
                HeaderType::AlternativeTransferCharacteristics => 147,
                _ => continue,
            };
            self.properties.retain(|(other_type, _)| *other_type != payload_type);
            self.properties.push((payload_type, message.payload.to_vec()));
            self.has_new_property = true;
        }
    }

    /// Adds the messages of the next picture to those that an output has not sent yet.
    pub fn merge_messages(&mut self, next: &Self) {
        self.captions.extend(next.captions.iter().cloned());
        self.captions.drain(..self.captions.len().saturating_sub(MAX_CAPTION_COUNT));
        self.properties.clone_from(&next.properties);
        self.has_new_property |= next.has_new_property;
    }

    /// Returns a NAL unit in Annex B for each message of an output's picture.
    pub fn encode_units(&self, is_keyframe: bool) -> Vec<u8> {
        let properties = self.properties.iter().filter(|_| is_keyframe || self.has_new_property);
        let captions = self.captions.iter().map(|payload| (REGISTERED_DATA_TYPE, payload));
        let mut units = Vec::new();
        for (payload_type, payload) in properties.map(|it| (it.0, &it.1)).chain(captions) {
            units.extend(SEI_HEADER);
            let rbsp = [&[payload_type, payload.len() as u8], &payload[..], &[RBSP_STOP_BYTE]];
            ByteWriter::new(&mut units).write_all(&rbsp.concat()).expect("a Vec takes every write");
        }
        units
    }
}
