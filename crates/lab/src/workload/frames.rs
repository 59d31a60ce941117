//! The modelled encoder of one track: capture times, keyframes and frame sizes.

use std::sync::Arc;

use rand::RngExt;
use serde::Deserialize;
use trackmesh_checker::{Event, PublishedFrame, TrackIndex};
use trackmesh_media::synthetic::{MIN_PAYLOAD_BYTES, SyntheticFrame};
use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::stage::PictureSize;
use trackmesh_protocol::time::SessionTimestamp;

use super::{Track, Workload, opus};
use crate::codec_model::{SOURCE_SIZE, SyntheticPicture};
use crate::random::{Random, derive_random};

#[derive(Clone, Debug, PartialEq)]
pub struct FrameSchedule {
    pub frames_per_second: f64,
    pub first_capture_us: i64,
    /// The position of frame 0 in the keyframe interval or the trace.
    pub phase: u32,
    pub sizes: FrameSizes,
    /// Whether a keyframe request restarts the keyframe interval at the next frame.
    pub answers_keyframe_requests: bool,
}

impl FrameSchedule {
    pub fn get_frame_interval_us(&self) -> u32 {
        (1e6 / self.frames_per_second).ceil() as u32
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum FrameSizes {
    /// Each size is its mean times a uniform factor within 1 ± `variation`.
    Generated {
        delta_bytes: f64,
        keyframe_bytes: f64,
        keyframe_interval: Option<u32>,
        variation: f64,
    },
    /// Repeats when it ends.
    Trace(Arc<[TraceFrame]>),
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TraceFrame {
    pub bytes: u32,
    #[serde(default)]
    pub keyframe: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct CapturedFrame {
    pub track: TrackIndex,
    pub index: u32,
    pub capture_time_us: i64,
    pub keyframe: bool,
    /// Of the full-quality encoding.
    pub payload_bytes: u32,
}

/// Yields the frames of one track without end.
#[derive(Clone, Debug)]
pub struct FrameSource {
    track: TrackIndex,
    schedule: FrameSchedule,
    random: Random,
    next_index: u32,
    position: u32,
}

impl FrameSource {
    pub fn new(workload: &Workload, track: TrackIndex) -> Self {
        let schedule = workload.tracks[track as usize].schedule.clone();
        let random = derive_random(workload.seed, "frame sizes", track);
        Self { track, position: schedule.phase, schedule, random, next_index: 0 }
    }

    pub fn next_capture_time_us(&self) -> i64 {
        let elapsed_us = f64::from(self.next_index) * 1e6 / self.schedule.frames_per_second;
        self.schedule.first_capture_us + elapsed_us as i64
    }

    /// Has no effect on a trace, or unless `FrameSchedule::answers_keyframe_requests`.
    pub fn request_keyframe(&mut self) {
        let is_generated = matches!(self.schedule.sizes, FrameSizes::Generated { .. });
        if is_generated && self.schedule.answers_keyframe_requests {
            self.position = 0;
        }
    }

    pub fn capture_frame(&mut self) -> CapturedFrame {
        let TraceFrame { bytes, keyframe } = match self.schedule.sizes {
            FrameSizes::Trace(ref frames) => frames[self.position as usize % frames.len()],
            FrameSizes::Generated { delta_bytes, keyframe_bytes, keyframe_interval, variation } => {
                let keyframe = keyframe_interval
                    .is_some_and(|interval| self.position.is_multiple_of(interval));
                let mean_bytes = if keyframe { keyframe_bytes } else { delta_bytes };
                let factor = self.random.random_range(1.0 - variation..=1.0 + variation);
                TraceFrame { bytes: (mean_bytes * factor).round() as u32, keyframe }
            }
        };
        let frame = CapturedFrame {
            track: self.track,
            index: self.next_index,
            capture_time_us: self.next_capture_time_us(),
            keyframe,
            payload_bytes: bytes.clamp(MIN_PAYLOAD_BYTES as u32, MAX_FRAME_BYTES as u32),
        };
        self.next_index += 1;
        self.position += 1;
        frame
    }
}

impl CapturedFrame {
    /// Returns the rendition name and payload of each encoding, the full-quality one first.
    pub fn encode_payloads(self, track: &Track) -> impl Iterator<Item = (Option<&str>, Vec<u8>)> {
        let renditions = track.renditions.iter();
        let lower = renditions.map(|rendition| (Some(&*rendition.name), rendition.bitrate_bps));
        let encodings = std::iter::once((None, track.bitrate_bps)).chain(lower);
        encodings.zip(0..).map(move |((name, bitrate_bps), rendition)| {
            let length = (u64::from(self.payload_bytes) * bitrate_bps / track.bitrate_bps) as usize;
            if let Some(clip) = &track.clip {
                return (name, clip.frames[track.get_clip_index(clip, self.index)].clone());
            }
            if track.has_pictures {
                return (name, self.build_picture(track, rendition).encode_payload(length));
            }
            let frame = SyntheticFrame {
                track: self.track,
                sequence: self.index.into(),
                capture_time_us: self.capture_time_us,
                keyframe: self.keyframe,
                rendition,
            };
            match track.kind {
                TrackKind::Audio => {
                    (name, opus::encode_packet(length, |it| frame.encode_payload(it)))
                }
                TrackKind::Video => (name, frame.encode_payload(length)),
            }
        })
    }

    fn build_picture(self, track: &Track, rendition: u8) -> SyntheticPicture {
        let size = usize::from(rendition).checked_sub(1).map_or(SOURCE_SIZE, |index| {
            track.rendition_sizes.get(index).map_or(
                track.renditions[index].get_max_size(),
                |size| PictureSize { width: size.width.into(), height: size.height.into() },
            )
        });
        SyntheticPicture {
            track: self.track,
            frame: self.index,
            capture_time_us: self.capture_time_us,
            frame_interval_us: track.schedule.get_frame_interval_us(),
            rendition,
            size,
            reference_frame: (!self.keyframe).then(|| self.index.wrapping_sub(1)),
            is_transcoded: false,
            hidden_region_count: 0,
        }
    }

    /// `timestamp` is `None` if the frame never reached a host.
    pub fn to_event(self, timestamp: Option<SessionTimestamp>) -> Event {
        Event::FramePublished(PublishedFrame {
            track: self.track,
            frame: self.index,
            timestamp_us: timestamp.map(|timestamp| timestamp.0),
            keyframe: self.keyframe,
            payload_bytes: self.payload_bytes,
        })
    }
}
