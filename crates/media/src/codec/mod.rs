//! The framing of the supported codecs.

pub mod aac;
pub mod audio;
pub mod h264;

use trackmesh_protocol::manifest::TrackKind;

#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
pub enum Codec {
    #[display("H.264")]
    H264,
    #[display("AAC")]
    Aac,
    Opus,
}

impl Codec {
    pub fn kind(self) -> TrackKind {
        match self {
            Self::H264 => TrackKind::Video,
            Self::Aac | Self::Opus => TrackKind::Audio,
        }
    }
}
