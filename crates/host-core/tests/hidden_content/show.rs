//! The encoders of `h0`, whose payloads state from whom their capture was hidden, and their readers.

use std::collections::VecDeque;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use trackmesh_host_core::{CaptureTime, FrameAnnotations, PublishError};
use trackmesh_protocol::edit::{Edit, EditOperation, Verdict};
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::manifest::{Bus, Manifest, Track, TrackKind};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::cluster::{Cluster, Fault, HOST_COUNT, TICK_MS};

pub const VOICE: usize = 0;
pub const CAMERA: usize = 1;
/// An unverified video encoder, whose track is never hidden.
pub const SCREEN: usize = 2;
/// The audience after the programs of the hosts.
pub const RECORDER: usize = HOST_COUNT;
const FRAME_INTERVAL_MS: u64 = 100;

#[derive(Clone, Copy, Debug)]
pub struct Input {
    pub capture_time: CaptureTime,
    pub delay_ms: u64,
    /// The part of `delay_ms` that ingest has measured.
    pub lateness_ms: u64,
}

pub const STATED: Input = Input { capture_time: CaptureTime::Stated, delay_ms: 0, lateness_ms: 0 };
pub const BOUNDED: Input = Input { capture_time: CaptureTime::Bounded, delay_ms: 2_800, ..STATED };
pub const LATE: Input = Input { delay_ms: 6_800, lateness_ms: 4_000, ..BOUNDED };
pub const UNVERIFIED: Input =
    Input { capture_time: CaptureTime::Unverified, delay_ms: 12_000, ..STATED };

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Capture {
    encoder: usize,
    captured_at: MonotonicTime,
    manifest_version: u64,
    is_edited: bool,
    /// By audience.
    is_off_air: [bool; RECORDER + 1],
}

pub struct Encoder {
    /// Without the host prefix.
    pub track: &'static str,
    pub kind: TrackKind,
    pub input: Input,
    queue: VecDeque<Capture>,
    /// That of the latest frame.
    pub last_error: Option<PublishError>,
    /// By audience, the frames with content that it has had.
    pub aired_counts: [usize; RECORDER + 1],
}

pub struct Show {
    pub cluster: Cluster,
    pub encoders: [Encoder; 3],
    /// Names the case in a failure.
    pub log: Vec<String>,
}

impl Show {
    /// `h1` and `h2` have all tracks on the program bus.
    pub fn new(voice: Input, camera: Input) -> Self {
        let encoders = [
            ("voice", TrackKind::Audio, voice),
            ("camera", TrackKind::Video, camera),
            ("screen", TrackKind::Video, UNVERIFIED),
        ];
        let encoders = encoders.map(|(track, kind, input)| Encoder {
            track,
            kind,
            input,
            queue: VecDeque::new(),
            last_error: None,
            aired_counts: [0; _],
        });
        let log = vec![format!("voice={voice:?} camera={camera:?}")];
        let mut show = Self { cluster: Cluster::new(), encoders, log };
        let additions = [VOICE, CAMERA, SCREEN].map(|encoder| show.list_additions(encoder));
        assert!(show.change_manifest(additions.concat()));
        let layout = json!({"slots": [{"name": "empty"}]});
        assert!(
            show.change_manifest([json!({"op": "set_layout", "host": "h0", "layout": layout})])
        );
        show.run_for(2_000);
        show
    }

    pub fn get_track_name(&self, encoder: usize) -> String {
        format!("{}/{}", self.cluster.host_names[0], self.encoders[encoder].track)
    }

    pub fn build_subscription(&self, encoder: usize, index: usize, bus: &str) -> Value {
        let (host, track) = (format!("h{index}"), self.get_track_name(encoder));
        json!({"op": "subscribe", "host": host, "track": track, "bus": bus})
    }

    pub fn list_additions(&self, encoder: usize) -> Vec<Value> {
        let (track, kind) = (self.get_track_name(encoder), self.encoders[encoder].kind);
        let addition =
            json!({"op": "add_track", "track": track, "kind": kind, "bitrate_bps": 64_000});
        let subscriptions =
            (1..HOST_COUNT).map(|index| self.build_subscription(encoder, index, "program"));
        [addition].into_iter().chain(subscriptions).collect()
    }

    pub fn record_step(&mut self, step: impl std::fmt::Display) {
        self.log.push(format!("{} ms: {step}", self.cluster.now.0 / 1000));
    }

    /// Returns whether the change is valid.
    pub fn change_manifest(&mut self, operations: impl Into<Value>) -> bool {
        let operations = operations.into();
        self.record_step(&operations);
        self.cluster.change_manifest(operations).is_ok()
    }

    /// Lists the edits of the track of `encoder` for which the crew has requested no `clear`.
    pub fn list_uncleared_edits(&self, encoder: usize) -> Vec<Edit> {
        let session = self.cluster.get_session();
        let track = session.manifest.find_track(&self.get_track_name(encoder));
        let edits = Vec::from_iter(track.into_iter().flat_map(|id| session.edits.list_active(id)));
        let is_uncleared = |edit: &&&Edit| {
            let clear = EditOperation::Clear { edit_id: edit.id };
            edit.operation.hides_content() && edits.iter().all(|other| other.operation != clear)
        };
        edits.iter().filter(is_uncleared).map(|edit| **edit).collect()
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / TICK_MS {
            self.cluster.run_tick();
            self.check_frames();
            if (self.cluster.now.0 as u64 / 1000).is_multiple_of(FRAME_INTERVAL_MS) {
                [VOICE, CAMERA, SCREEN].into_iter().for_each(|encoder| self.run_encoder(encoder));
            }
        }
    }

    fn capture_frame(&self, encoder: usize) -> Capture {
        let (manifest, timestamp) =
            (&self.cluster.get_session().manifest, self.cluster.get_timestamp());
        let track = manifest.find_track(&self.get_track_name(encoder));
        let is_edited = (self.list_uncleared_edits(encoder).iter()).any(
            |edit| matches!(edit.verdict, Verdict::Accepted { target } if target <= timestamp),
        );
        let is_off_air = std::array::from_fn(|audience| {
            track.is_some_and(|id| is_off_air(manifest, &manifest.tracks[&id], audience))
        });
        Capture {
            encoder,
            captured_at: self.cluster.now,
            manifest_version: manifest.version,
            is_edited,
            is_off_air,
        }
    }

    fn run_encoder(&mut self, index: usize) {
        let capture = self.capture_frame(index);
        let timestamp = self.cluster.get_timestamp();
        let (now, host) = (self.cluster.now, &mut self.cluster.hosts[0]);
        let Encoder { track, input, queue, last_error, .. } = &mut self.encoders[index];
        queue.push_back(capture);
        let is_due =
            |it: &mut Capture| now - it.captured_at >= Duration::from_millis(input.delay_ms);
        let Some(capture) = queue.pop_front_if(is_due) else { return };
        if host.fault == Some(Fault::Pause) {
            return;
        }
        let annotations = FrameAnnotations {
            capture_time: input.capture_time,
            added_delay: Duration::from_millis(input.lateness_ms),
            is_opaque: true,
            ..FrameAnnotations::default()
        };
        let timestamp_us = (input.capture_time == CaptureTime::Stated && input.delay_ms > 0)
            .then_some(SessionTimestamp(timestamp.0 - input.delay_ms * 1000));
        let metadata = PublishMetadata { keyframe: true, timestamp_us };
        let payload = serde_json::to_vec(&(capture, host.manifest_version)).unwrap();
        host.core.set_local_readers(true);
        let result =
            host.core.publish_annotated_frame(now, track, None, metadata, &payload, &annotations);
        *last_error = result.err();
        assert!(
            index != SCREEN || *last_error != Some(PublishError::UnverifiedInput),
            "a track that was never hidden is withheld: {:#?}",
            self.log
        );
    }

    fn check_frames(&mut self) {
        let now = self.cluster.now;
        for index in 0..HOST_COUNT {
            for (frame, reader_version) in std::mem::take(&mut self.cluster.hosts[index].frames) {
                if frame.payload.is_empty() {
                    continue;
                }
                let (capture, publisher_version): (Capture, u64) =
                    serde_json::from_slice(&frame.payload).unwrap();
                assert!(
                    !capture.is_edited,
                    "hidden content airs: h{index} got {capture:?} at {now:?}: {:#?}",
                    self.log
                );
                let is_recorded = index == 0 && !frame.is_talkback;
                let audiences = [index].into_iter().chain(is_recorded.then_some(RECORDER));
                for audience in audiences.filter(|_| frame.bus == Bus::Program) {
                    // Nothing can hide a frame if both of its hosts have missed the change.
                    let is_known =
                        reader_version.max(publisher_version) >= capture.manifest_version;
                    assert!(
                        !(capture.is_off_air[audience] && is_known),
                        "hidden content airs: audience={audience} got {capture:?} at {now:?}: {:#?}",
                        self.log
                    );
                    self.encoders[capture.encoder].aired_counts[audience] += 1;
                }
            }
        }
    }

    /// Returns by audience how many of the next 10 frames of `encoder` air.
    pub fn count_aired_frames(&mut self, encoder: usize) -> [usize; RECORDER + 1] {
        self.encoders[encoder].aired_counts = [0; _];
        self.run_for(10 * FRAME_INTERVAL_MS);
        self.encoders[encoder].aired_counts
    }
}

/// States the manual's rules for audio. A preview of video hides nothing.
fn is_off_air(manifest: &Manifest, track: &Track, audience: usize) -> bool {
    let subscriptions = || track.subscriptions.values();
    let is_talkback = subscriptions().any(|it| it.bus == Bus::Monitor)
        && subscriptions().all(|it| it.bus == Bus::Monitor || it.standby);
    let subscription =
        manifest.find_host(&format!("h{audience}")).and_then(|id| track.subscriptions.get(&id));
    track.kind == TrackKind::Audio
        && (manifest.breaks.contains(track.publisher)
            || is_talkback && audience != 0
            || subscription.is_some_and(|it| it.bus == Bus::Monitor))
}
