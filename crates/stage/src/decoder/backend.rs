//! The two decoders, which return the same samples, and the choice between them.

use std::ffi::OsStr;

use anyhow::{Context, ensure};
use h264_reader::nal::sps::SeqParameterSet;
use trackmesh_media::codec::h264::AccessUnit;
use trackmesh_protocol::stage::PictureSize;

use super::builtin;
use super::libavcodec::{self, Library, MAJOR_VERSIONS, format_file_name};
use crate::picture::{Picture, PictureView};

/// `builtin`, or the path of a libavcodec.
const BACKEND_VARIABLE: &str = "TRACKMESH_H264_DECODER";

#[derive(Clone, Copy)]
pub enum DecoderBackend {
    Libavcodec(&'static Library),
    /// `rust_h264`, which takes about three times the CPU time.
    Builtin,
}

impl DecoderBackend {
    /// Returns the decoder that `TRACKMESH_H264_DECODER` names, or else the fastest one that works.
    pub fn from_environment() -> anyhow::Result<Self> {
        match std::env::var_os(BACKEND_VARIABLE).filter(|value| !value.is_empty()) {
            None => Ok(Self::find_libavcodec().unwrap_or(Self::Builtin)),
            Some(value) if value.eq_ignore_ascii_case("builtin") => Ok(Self::Builtin),
            Some(path) => Self::load_libavcodec(&path).with_context(|| {
                format!("{BACKEND_VARIABLE}={path:?} is neither builtin nor a usable libavcodec")
            }),
        }
    }

    /// Returns the newest libavcodec in the system's search path.
    pub fn find_libavcodec() -> Option<Self> {
        let mut names = MAJOR_VERSIONS.rev().map(|version| format_file_name("avcodec", version));
        names.find_map(|name| Self::load_libavcodec(name.as_ref()).ok())
    }

    /// Decodes a black picture first, which checks the binding against this build of the library.
    pub fn load_libavcodec(path: &OsStr) -> anyhow::Result<Self> {
        let library = Library::load(path)?;
        let black = AccessUnit::build_black_picture(Default::default(), 0).to_annex_b();
        let frame = libavcodec::Decoder::new(library)?.decode_picture(&black)?;
        let is_black = frame.get_view().iter_rows(0).last().is_some_and(|row| row[0] == 16);
        ensure!(is_black, "libavcodec decodes a test picture wrongly");
        Ok(Self::Libavcodec(library))
    }

    /// Names the decoder, and a faster one if there is any.
    pub fn format_description(self) -> String {
        match self {
            Self::Libavcodec(library) => format!("libavcodec {}", library.major_version),
            Self::Builtin => format!(
                "the built-in decoder; libavcodec {} to {} (FFmpeg 4 to 9) would take a third of \
                 its CPU time: install it, or set {BACKEND_VARIABLE} to its path",
                MAJOR_VERSIONS.start(),
                MAJOR_VERSIONS.end(),
            ),
        }
    }

    pub(super) fn create_codec(self) -> anyhow::Result<Codec> {
        Ok(match self {
            Self::Libavcodec(library) => Codec::Libavcodec(libavcodec::Decoder::new(library)?),
            Self::Builtin => Codec::Builtin(Box::default()),
        })
    }
}

pub(super) enum Codec {
    Libavcodec(libavcodec::Decoder),
    Builtin(Box<rust_h264::decoder::Decoder>),
}

impl Codec {
    /// `access_unit` must be one frame in Annex B, with the progressive 8-bit 4:2:0 format `sps`.
    pub fn decode_picture(
        &mut self,
        access_unit: &[u8],
        sps: &SeqParameterSet,
    ) -> anyhow::Result<DecodedPicture> {
        let (width, height) = sps.pixel_dimensions().ok().context("invalid cropping in the SPS")?;
        let size = PictureSize { width, height };
        match self {
            Self::Libavcodec(decoder) => {
                let frame = decoder.decode_picture(access_unit)?;
                let offsets = sps.frame_cropping.as_ref().map(|it| [it.left_offset, it.top_offset]);
                let origin = offsets.unwrap_or_default().map(|offset| 2 * offset);
                let coded = frame.get_view().size;
                ensure!(
                    origin[0] + width <= coded.width && origin[1] + height <= coded.height,
                    "the picture with size={coded} is smaller than its SPS declares: {size}"
                );
                Ok(DecodedPicture::Borrowed { frame, origin, size })
            }
            Self::Builtin(decoder) => {
                builtin::decode_picture(decoder, access_unit, size).map(DecodedPicture::Owned)
            }
        }
    }
}

pub enum DecodedPicture {
    /// `origin` and `size` are the visible part of `frame`, which the decoder may still refer to.
    Borrowed {
        frame: libavcodec::Frame,
        origin: [u32; 2],
        size: PictureSize,
    },
    Owned(Picture),
}

impl DecodedPicture {
    pub fn get_view(&self) -> PictureView<'_> {
        match self {
            Self::Borrowed { frame, origin, size } => frame.get_view().crop(*origin, *size),
            Self::Owned(picture) => picture.get_view(),
        }
    }
}
