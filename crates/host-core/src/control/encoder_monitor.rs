//! Records what the host's encoders send, for its measurement.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::ids::{HostId, StreamId};
use trackmesh_protocol::manifest::{Manifest, Track};
use trackmesh_protocol::measurement::EncoderState;
use trackmesh_protocol::time::MonotonicTime;

use crate::publish::{PublishError, SubmittedFrame};

/// Twice the frame interval of a screen capture that shows a still picture.
pub(crate) const ENCODER_TIMEOUT: Duration = Duration::from_secs(2);

/// Identifies its stream by name, because a change of the manifest can renumber renditions.
struct Encoder {
    track: String,
    rendition: Option<String>,
    last_frame_at: MonotonicTime,
    last_published_at: MonotonicTime,
    is_at_keyframe: bool,
    /// Why the latest frame was refused.
    frame_error: Option<PublishError>,
    /// Why the latest keyframe was refused. The frames that follow it cannot be decoded.
    keyframe_error: Option<PublishError>,
}

impl Encoder {
    fn find_rendition(&self, track: &Track) -> Option<u8> {
        let names = track.list_renditions().iter().map(|rendition| Some(&rendition.name));
        let mut streams = [None].into_iter().chain(names).zip(0..);
        let (_, index) = streams.find(|(name, _)| *name == self.rendition.as_ref())?;
        (track.local_name() == self.track).then_some(index)
    }

    fn get_state(&self, now: MonotonicTime) -> EncoderState {
        if now - self.last_frame_at >= ENCODER_TIMEOUT {
            return EncoderState::Stopped;
        }
        let is_starved = now - self.last_published_at >= ENCODER_TIMEOUT;
        match self.keyframe_error.as_ref().or(self.frame_error.as_ref().filter(|_| is_starved)) {
            Some(error) => EncoderState::Refused { reason: error.to_string() },
            None => EncoderState::Sending,
        }
    }
}

#[derive(Default)]
pub(crate) struct EncoderMonitor {
    /// At most one for each stream of this host in the manifest.
    encoders: Vec<Encoder>,
    /// Why input that belongs to no stream was last refused. Ends when an encoder starts, or when
    /// the missing stream is added.
    pub refused_input: Option<String>,
}

impl EncoderMonitor {
    /// `error` is `None` if `frame` was published.
    pub fn record_frame(
        &mut self,
        now: MonotonicTime,
        frame: &SubmittedFrame,
        error: Option<&PublishError>,
    ) {
        let index = self.encoders.iter().position(|encoder| {
            encoder.track == frame.track && encoder.rendition.as_deref() == frame.rendition
        });
        if let Some(PublishError::UnknownTrack { .. } | PublishError::UnknownRendition { .. }) =
            error
        {
            self.refused_input = error.map(ToString::to_string);
            // Its next accepted frame counts as a start.
            if let Some(index) = index {
                self.encoders.swap_remove(index);
            }
            return;
        }
        let index = index.unwrap_or_else(|| {
            self.encoders.push(Encoder {
                track: frame.track.to_owned(),
                rendition: frame.rendition.map(str::to_owned),
                last_frame_at: MonotonicTime::MIN,
                last_published_at: MonotonicTime::MIN,
                is_at_keyframe: false,
                frame_error: None,
                keyframe_error: None,
            });
            self.encoders.len() - 1
        });
        let encoder = &mut self.encoders[index];
        if now - encoder.last_frame_at >= ENCODER_TIMEOUT {
            self.refused_input = None;
        }
        encoder.last_frame_at = now;
        // The stage takes each keyframe, so only the next frame shows whether it has recovered.
        let lacked_stage = matches!(encoder.frame_error, Some(PublishError::StageUnavailable(_)));
        let was_keyframe = std::mem::replace(&mut encoder.is_at_keyframe, frame.metadata.keyframe);
        if lacked_stage && error.is_none() && frame.metadata.keyframe && !was_keyframe {
            return;
        }
        encoder.frame_error = error.cloned();
        match error {
            None => encoder.last_published_at = now,
            // The next keyframe is no smaller, whereas other causes pass.
            Some(PublishError::FrameTooLarge { .. } | PublishError::FrameExceedsUplink { .. }) => {}
            Some(_) => return,
        }
        if frame.metadata.keyframe {
            encoder.keyframe_error = error.cloned();
        }
    }

    /// Returns the refusal of the full quality of `track`, if it also leaves the stage no pictures
    /// from which to derive renditions.
    pub fn find_source_refusal(&self, now: MonotonicTime, track: &Track) -> Option<EncoderState> {
        let source = self.encoders.iter().find(|it| it.find_rendition(track) == Some(0))?;
        let is_starved = now - source.last_published_at >= ENCODER_TIMEOUT;
        let errors = source.frame_error.iter().filter(|_| is_starved).chain(&source.keyframe_error);
        // The stage makes smaller pictures of a frame that exceeds the uplink.
        let mut errors = errors.filter(|it| !matches!(it, PublishError::FrameExceedsUplink { .. }));
        let error = errors.next().filter(|_| now - source.last_frame_at < ENCODER_TIMEOUT)?;
        Some(EncoderState::Refused { reason: error.to_string() })
    }

    /// Forgets the encoders whose stream has left `manifest`.
    pub fn retain_streams(&mut self, manifest: &Manifest, host: HostId) {
        self.encoders.retain(|encoder| find_stream(manifest, host, encoder).is_some());
    }

    pub fn list_states(
        &self,
        now: MonotonicTime,
        manifest: &Manifest,
        host: HostId,
    ) -> BTreeMap<StreamId, EncoderState> {
        (self.encoders.iter())
            .filter_map(|encoder| {
                Some((find_stream(manifest, host, encoder)?, encoder.get_state(now)))
            })
            .collect()
    }
}

fn find_stream(manifest: &Manifest, host: HostId, encoder: &Encoder) -> Option<StreamId> {
    (manifest.tracks.iter().filter(|(_, track)| track.publisher == host)).find_map(|(id, track)| {
        Some(StreamId { track: *id, rendition: encoder.find_rendition(track)? })
    })
}
