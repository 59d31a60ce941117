//! Black and silence in the format of a track.

use bytes::Bytes;
use trackmesh_protocol::manifest::TrackKind;

use crate::codec::Codec;
use crate::codec::aac::build_silent_frame;
use crate::codec::audio::{detect_audio_codec, parse_adts_frame};
use crate::codec::h264::{AccessUnit, PictureSize, strip_start_code};

const BLACK_INTERVAL_US: i64 = 33_333;
/// One CELT frame whose silence flag is set.
const SILENT_OPUS_PACKET: [u8; 3] = [0xf8, 0xff, 0xfe];
const SILENT_OPUS_DURATION_US: i64 = 20_000;
/// The ADTS header of AAC-LC at 48 kHz in stereo.
const DEFAULT_AAC_HEADER: [u8; 7] = [0xff, 0xf1, 0x4c, 0x80, 0x00, 0xff, 0xfc];

/// Returns a payload with the format of `payload` and none of its content: the parameter sets of
/// a black picture of the same size, or a silent frame. It stands in for a payload that a `blank`
/// or `mute` removes, so that an output that starts under the edit knows the track's format.
pub fn describe_format(payload: &[u8], keyframe: bool) -> Option<Bytes> {
    if strip_start_code(payload).is_none() {
        return Filler::from_audio_frame(payload).map(|mut filler| filler.take_frame());
    }
    let format = keyframe.then(|| AccessUnit::parse(payload).parse_format())??;
    Some(AccessUnit::build_black_format(format.size).to_annex_b().into())
}

enum Content {
    /// The two pictures alternate, and are built on first use.
    Black {
        size: PictureSize,
        pictures: Option<[Bytes; 2]>,
    },
    Silence(Bytes),
}

pub(super) struct Filler {
    pub codec: Codec,
    pub interval_us: i64,
    content: Content,
}

impl Filler {
    /// For a track whose format no frame has shown.
    pub fn create_default(kind: TrackKind) -> Self {
        match kind {
            TrackKind::Video => Self::from_size(PictureSize::default()),
            TrackKind::Audio => {
                Self::from_audio_frame(&DEFAULT_AAC_HEADER).expect("the header is valid")
            }
        }
    }

    pub fn from_size(size: PictureSize) -> Self {
        let content = Content::Black { size, pictures: None };
        Self { codec: Codec::H264, interval_us: BLACK_INTERVAL_US, content }
    }

    pub fn from_audio_frame(payload: &[u8]) -> Option<Self> {
        let codec = detect_audio_codec(payload)?;
        let (frame, interval_us) = if codec == Codec::Opus {
            (Bytes::from_static(&SILENT_OPUS_PACKET), SILENT_OPUS_DURATION_US)
        } else {
            let frame = build_silent_frame(payload)?;
            let (_, duration_us) = parse_adts_frame(&frame)?;
            (frame, duration_us)
        };
        Some(Self { codec, interval_us, content: Content::Silence(frame) })
    }

    pub fn has_size(&self, other: PictureSize) -> bool {
        matches!(self.content, Content::Black { size, .. } if size == other)
    }

    pub fn take_frame(&mut self) -> Bytes {
        match &mut self.content {
            Content::Silence(frame) => frame.clone(),
            Content::Black { size, pictures } => {
                let build_picture =
                    |id| AccessUnit::build_black_picture(*size, id).to_annex_b().into();
                let pictures = pictures.get_or_insert_with(|| [1, 2].map(build_picture));
                pictures.reverse();
                pictures[0].clone()
            }
        }
    }
}
