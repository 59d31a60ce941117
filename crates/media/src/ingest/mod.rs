//! Turns the streams of an encoder, in any container, into frames of a host's tracks.

mod backlog_detector;
mod cadence;
mod clock;
mod inspector;
mod mapping;
mod pipeline;
mod references;
mod timeline;
mod verification;

use bytes::Bytes;
use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::validation::InvalidValue;

pub use backlog_detector::BacklogDetector;
pub use inspector::{PictureInspector, PictureProperties};
pub use mapping::{TrackMapping, TrackTarget};
pub use pipeline::{IngestPipeline, TrackFrame};
pub(crate) use timeline::MAX_ARRIVAL_AGE_US;
pub use verification::VerifiedTimeline;

use crate::codec::Codec;

/// What a demuxer found in its input.
#[derive(Clone, Debug, PartialEq)]
pub enum SourceEvent {
    /// All streams, by `stream_index`. In a later list, a stream that continues keeps its index.
    Streams(Vec<StreamDescription>),
    Frame(SourceFrame),
    /// The input has reached `decode_time_us`, although an earlier frame of the stream follows.
    Progress {
        stream_index: usize,
        decode_time_us: i64,
    },
    /// The stream's next frame began to arrive `duration_us` ago, and waited for proof of its end.
    Hold {
        stream_index: usize,
        duration_us: i64,
    },
    /// The times of the stream's later frames include `duration_us` of pauses that may be delays.
    AssumedPause {
        stream_index: usize,
        duration_us: i64,
    },
    /// A table shows that no datagram is missing before the picture at `decode_time_us`.
    Continuity {
        stream_index: usize,
        decode_time_us: i64,
    },
    /// The stream's later pictures must be turned clockwise.
    Rotation {
        stream_index: usize,
        quarter_turns: u8,
    },
    /// At least one frame of the stream is missing before its next one.
    DataLoss {
        stream_index: usize,
        cause: LossCause,
    },
    /// Concerns no stream of the list.
    Warning(IngestWarning),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum LossCause {
    #[error("packets from the encoder are missing or damaged")]
    MissingPackets,
    #[error("a PES packet is malformed, or does not have its declared length")]
    MalformedPacket,
    #[error("the stream has bytes that belong to no valid frame")]
    MalformedFrame,
    #[error("a picture exceeds the frame limit of {MAX_FRAME_BYTES} bytes")]
    OversizedFrame,
    #[error("a picture continued after the muxer had marked its end")]
    LateRemainder,
    #[error("pictures are missing between two that the encoder sent")]
    MissingPictures,
    #[error("audio resumed late, and may have paused")]
    LateResumption,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamDescription {
    pub kind: TrackKind,
    /// The error is the name of an unsupported codec.
    pub codec: Result<Codec, String>,
    /// Above 0, the stream is the next lower simulcast layer of the stream before it.
    pub layer_index: usize,
    /// Whether the stream may be data instead, and so shift the positions of later ones by mistake.
    pub may_be_data: bool,
}

impl From<Codec> for StreamDescription {
    fn from(codec: Codec) -> Self {
        Self { kind: codec.kind(), codec: Ok(codec), layer_index: 0, may_be_data: false }
    }
}

/// One access unit or audio frame. All streams of a source share the origin of their times.
#[derive(Clone, Debug, PartialEq)]
pub struct SourceFrame {
    pub stream_index: usize,
    pub presentation_time_us: i64,
    pub decode_time_us: i64,
    pub payload: Bytes,
}

/// Why an encoder's connection cannot continue.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IngestError {
    #[error(
        "video codec={0:?} is not supported; set the encoder to H.264 (ffmpeg: -c:v libx264; OBS: Video Encoder)"
    )]
    UnsupportedVideoCodec(String),
    #[error(
        "audio codec={0:?} is not supported; set the encoder to AAC or to Opus with 1 or 2 channels (ffmpeg: -c:a aac or -c:a libopus; OBS: Audio Encoder)"
    )]
    UnsupportedAudioCodec(String),
    #[error(transparent)]
    InvalidMapping(#[from] InvalidValue),
    #[error(
        "the encoder names no {parameter} track, and this host has several, {tracks:?}; add {parameter}=TRACK to the query of its URL for each {parameter} stream, or an empty {parameter}= to skip one"
    )]
    UnnamedTrack { parameter: &'static str, tracks: Vec<String> },
    #[error(
        "none of the encoder's {stream_count} streams maps to a track; this host's tracks in the manifest are {tracks:?}"
    )]
    NoTrack { stream_count: usize, tracks: Vec<String> },
    #[error(
        "the input is not MPEG-TS: byte={byte:#04x} at offset={offset}, expected the sync byte 0x47 (ffmpeg: -f mpegts; OBS: Container Format)"
    )]
    NotMpegTs { byte: u8, offset: u64 },
    #[error("the input has program_count={0}, expected 1 (ffmpeg: remove -program)")]
    ProgramCount(usize),
    #[error(
        "the stream with pid={pid:#x} and stream_type={stream_type:#04x} did not show in time whether it is audio or video, so the streams after it map to no track; remove it or put it last (ffmpeg: -map)"
    )]
    UnidentifiedStream { pid: u16, stream_type: u8 },
    #[error("the input is lead_ms={lead_ms} ahead of real time (ffmpeg: put -re before each -i)")]
    FasterThanRealTime { lead_ms: i64 },
}

/// A condition that degrades a stream without ending it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum IngestWarning {
    #[error("input was lost, because {0}; video resumes at the next keyframe")]
    DataLoss(LossCause),
    #[error(
        "the stream with pid={pid:#x} and stream_type={stream_type:#04x} is not H.264, AAC or Opus, and is not published"
    )]
    UnknownStream { pid: u16, stream_type: u8 },
    #[error(
        "AAC has channel_configuration=0, and no frame has carried its channel layout; restart the encoder, or use mono or stereo (ffmpeg: -ac 2)"
    )]
    MissingChannelLayout,
    #[error(
        "the stream's times are far from those of another stream, so the two are aligned only by arrival"
    )]
    UnrelatedTimes,
    #[error(
        "the encoder offered stream_index={stream_index}, but sent no frame of it at the start"
    )]
    StreamWithoutFrames { stream_index: usize },
    #[error(
        "media with ssrc={ssrc} is not published, because the offer lacks that SSRC, its packets have no MID, and several streams have payload_type={payload_type}"
    )]
    UnknownSsrc { ssrc: u32, payload_type: u8 },
    #[error("a keyframe has no valid SPS and PPS (ffmpeg: -bsf:v dump_extra)")]
    MissingParameterSets,
    #[error("video is not 8-bit 4:2:0, which hardware decoders need (ffmpeg: -pix_fmt yuv420p)")]
    PixelFormat,
    #[error(
        "no IDR frame for wait_ms={wait_ms} while one is needed; set a keyframe interval of 1 or 2 s without intra refresh or open GOP (ffmpeg: -g; OBS: Keyframe Interval)"
    )]
    MissingKeyframe { wait_ms: u64 },
    #[error(
        "the encoder buffers a stream or sends in bursts, which adds delay_ms={delay_ms} to all streams (ffmpeg: -pes_payload_size 0 -flush_packets 1)"
    )]
    StreamSkew { delay_ms: i64 },
    #[error(
        "a frame arrived age_ms={age_ms} late, past its deadline, because the encoder or this host stalled or is overloaded; try a faster preset or a smaller picture"
    )]
    LateFrame { age_ms: u128 },
    #[error(
        "the encoder's time is over 10 s behind real time, and each clear is late by as much; restart the encoder, or confirm that it is live (confirm_input)"
    )]
    LateEncoder,
    #[error(
        "a frame of payload_bytes={payload_bytes} occupies the uplink for transfer_ms={transfer_ms}, and may miss its deadline; limit the size of keyframes (ffmpeg: -maxrate and -bufsize)"
    )]
    LargeFrame { payload_bytes: usize, transfer_ms: u128 },
    #[error(
        "the stream exceeds its track's bitrate, and a busy uplink drops the excess frames; lower the encoder's bitrate (ffmpeg: -maxrate and -bufsize) or raise the track's"
    )]
    OverBitrate,
}

#[cfg(test)]
mod tests;
