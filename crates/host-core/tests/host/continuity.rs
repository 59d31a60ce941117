//! `gap` is exact and no picture repeats, under seeded faults and changes of rendition.
//!
//! Each payload ends with a [`Tag`], which shows what a reader has missed.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proptest::prelude::Rng;
use proptest::test_runner::{RngAlgorithm, TestRng};
use trackmesh_host_core::{DeliveredFrame, FrameAnnotations, HostEvent, ReaderCursor};
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::StreamId;
use trackmesh_protocol::limits::MAX_FRAME_BYTES;
use trackmesh_protocol::manifest::{Rendition, TrackKind};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::SessionTimestamp;

use crate::network::Network;
use crate::stage::{B_FRAME_ORDER, GROUP_LENGTH, INTERVAL_MS, StageModel};
use crate::subscriptions::{build_current_route, change_manifest};

const SEED_COUNT: u8 = 120;
const FRAME_COUNT: u64 = 400;
/// The decode order of an encoder that chooses other B-frames than `B_FRAME_ORDER`.
const OTHER_B_FRAME_ORDER: [u64; 13] = [0, 2, 1, 5, 3, 4, 6, 9, 7, 8, 12, 10, 11];
const PRESENTATION_ORDER: [u64; 13] = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12];
/// `Tag::producer` of the stage's output for rendition 0.
const FIRST_STAGE_PRODUCER: u8 = 2;

/// Who encoded a frame, and how many frames it had encoded before.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Tag {
    producer: u8,
    index: u16,
}

impl Tag {
    /// Has no zero byte, so it contains no start code.
    fn encode(self) -> [u8; 3] {
        [self.producer, (self.index >> 7) as u8, self.index as u8].map(|byte| byte | 0x80)
    }

    fn decode(payload: &[u8]) -> Self {
        let [producer, high, low] = payload.last_chunk().unwrap().map(|byte| byte & 0x7f);
        Self { producer, index: u16::from(high) << 7 | u16::from(low) }
    }

    fn follows(self, previous: Self) -> bool {
        self == Self { index: previous.index + 1, ..previous }
    }
}

struct Encoder {
    rendition: Option<&'static str>,
    order: [u64; 13],
    offset_us: u64,
    /// Sends one in this many pictures, and each keyframe.
    rate_divisor: u64,
    next_tag: Tag,
    annotations: FrameAnnotations,
}

struct Scenario {
    network: Network,
    random: TestRng,
    is_h264: bool,
    reorder_depth: usize,
    encoders: Vec<Encoder>,
    first_timestamp_us: u64,
    picture_index: u64,
    /// Each stage, with its latest input.
    stages: BTreeMap<StreamId, (StageModel, Option<Tag>)>,
    /// For the source, the rendition that is derived from it, and the rendition's own stage.
    stage_output_counts: [u16; 3],
    /// By subscriber.
    renditions: [Option<u8>; 2],
}

impl Scenario {
    fn new(seed: u8) -> Self {
        let is_h264 = !seed.is_multiple_of(3);
        let has_b_frames = seed % 3 == 2;
        let select_order = |order| if has_b_frames { order } else { PRESENTATION_ORDER };
        let build_encoder = |rendition: Option<_>, order, offset_us, rate_divisor| Encoder {
            rendition,
            order: select_order(order),
            offset_us,
            rate_divisor,
            next_tag: Tag { producer: rendition.is_some().into(), index: 0 },
            annotations: FrameAnnotations::default(),
        };
        let mut encoders = vec![build_encoder(None, B_FRAME_ORDER, 0, 1)];
        encoders.extend(match seed % 5 {
            0 => None,
            1 => Some(build_encoder(Some("low"), B_FRAME_ORDER, 0, 1)),
            2 => Some(build_encoder(Some("low"), OTHER_B_FRAME_ORDER, 0, 1)),
            3 => Some(build_encoder(Some("low"), B_FRAME_ORDER, 700, 1)),
            _ => Some(build_encoder(Some("low"), PRESENTATION_ORDER, 0, 2)),
        });
        let network = Network::new(3);
        Self {
            first_timestamp_us: network.get_timestamp().0 + 2 * INTERVAL_MS * 1000,
            network,
            random: TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]),
            is_h264,
            reorder_depth: 2 * usize::from(has_b_frames),
            encoders,
            picture_index: 0,
            stages: BTreeMap::new(),
            stage_output_counts: [0; 3],
            renditions: [Some(0), Some(1)],
        }
    }

    fn draw_below(&mut self, end: u64) -> u64 {
        self.random.next_u64() % end
    }

    fn send_routes(&mut self) {
        let routes = Vec::from_iter((0..2).map(|rendition| {
            let hosts = (1..).zip(self.renditions).filter(|(_, other)| *other == Some(rendition));
            let nodes = Vec::from_iter(hosts.map(|(host, _)| (host, 0, None)));
            build_current_route(&mut self.network, rendition, &nodes)
        }));
        self.network.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
    }

    /// Submits the current picture of each encoder, or loses it in one of several ways.
    fn submit_frames(&mut self) {
        let position = self.picture_index % GROUP_LENGTH;
        for index in 0..self.encoders.len() {
            let fault = self.draw_below(200);
            let encoder = &mut self.encoders[index];
            if !position.is_multiple_of(encoder.rate_divisor) {
                continue;
            }
            let picture = self.picture_index - position + encoder.order[position as usize];
            let mut timestamp_us =
                self.first_timestamp_us + picture * INTERVAL_MS * 1000 + encoder.offset_us;
            let mut payload = match (self.is_h264, position) {
                (false, _) => vec![0xff],
                (true, 0) => vec![0, 0, 1, 0x65],
                (true, _) => vec![0, 0, 1, 0x41],
            };
            payload.extend(encoder.next_tag.encode());
            encoder.next_tag.index += 1;
            match fault {
                0 => payload.resize(MAX_FRAME_BYTES + 1, 0xff),
                1 => timestamp_us -= 1_000_000,
                2 | 3 => {
                    encoder.annotations.follows_loss |= fault == 2 || position + 1 == GROUP_LENGTH;
                    encoder.annotations.starts_connection |= fault == 3;
                    continue;
                }
                _ => {}
            }
            let timestamp_us = Some(SessionTimestamp(timestamp_us));
            let metadata = PublishMetadata { keyframe: position == 0, timestamp_us };
            let (now, core) = (self.network.now, &mut self.network.hosts[0].core);
            let (name, annotations) = (encoder.rendition, std::mem::take(&mut encoder.annotations));
            core.set_local_readers(true);
            // A refusal is one of the faults.
            let _ =
                core.publish_annotated_frame(now, "camera", name, metadata, &payload, &annotations);
        }
        self.picture_index += 1;
    }

    fn run_stages(&mut self) {
        let host = &mut self.network.hosts[0];
        for event in host.events.extract_if(.., |it| matches!(it, HostEvent::StageJob { .. })) {
            let HostEvent::StageJob { input, job } = event else { unreachable!() };
            let (timestamp, (stage, last_tag)) =
                (job.timestamp, self.stages.entry(input).or_default());
            if !job.payload.is_empty() {
                let tag = Tag::decode(&job.payload);
                let previous = last_tag.replace(tag);
                assert!(
                    job.is_idr || previous.is_some_and(|previous| tag.follows(previous)),
                    "the stage decodes tag={tag:?} after previous={previous:?}"
                );
            }
            let mut result = stage.process_job(*job, self.reorder_depth);
            for picture in result.iter_mut().flatten() {
                let output_index = picture.rendition + input.rendition;
                let count = &mut self.stage_output_counts[usize::from(output_index)];
                let producer = FIRST_STAGE_PRODUCER + output_index;
                picture.payload = Tag { producer, index: *count }.encode().into();
                *count += 1;
            }
            host.core.handle_stage_result(self.network.now, input, timestamp, result);
        }
    }

    fn publish_pictures(&mut self, count: u64) {
        for _ in 0..count {
            self.submit_frames();
            self.network.advance_time(5);
            self.run_stages();
            self.network.advance_time(INTERVAL_MS - 5);
        }
    }

    fn inject_fault(&mut self) {
        let (track, bitrate_bps) = (String::from("h0/camera"), 1_500_000);
        let renditions = vec![Rendition { name: "low".into(), bitrate_bps: 500_000, size: None }];
        let picture_count = 2 + self.draw_below(14);
        let subscriber = self.draw_below(2) as usize;
        let other_rendition = self.renditions[subscriber].map(|rendition| 1 - rendition);
        match self.draw_below(8) {
            0 => {
                let paused_count = 55 + picture_count;
                self.network.now += Duration::from_millis(paused_count * INTERVAL_MS);
                (0..paused_count).for_each(|_| self.submit_frames());
            }
            1 => {
                let removal = Operation::RemoveTrack { track: track.clone() };
                change_manifest(&mut self.network, &[0], [removal]);
                self.publish_pictures(picture_count);
                let kind = TrackKind::Video;
                let addition = Operation::AddTrack { track, kind, bitrate_bps, renditions };
                change_manifest(&mut self.network, &[0], [addition]);
            }
            2 => {
                for (renditions, count) in [(Vec::new(), picture_count), (renditions, 0)] {
                    let track = track.clone();
                    let update = Operation::UpdateTrack { track, bitrate_bps, renditions };
                    change_manifest(&mut self.network, &[0], [update]);
                    self.publish_pictures(count);
                }
            }
            3 => {
                self.network.isolate_hosts(&[1]);
                self.publish_pictures(picture_count);
                self.network.isolate_hosts(&[]);
            }
            4 | 5 => self.renditions[subscriber] = other_rendition,
            _ => {
                self.renditions[subscriber] = None;
                self.send_routes();
                self.publish_pictures(picture_count % 3);
                self.renditions[subscriber] = other_rendition;
            }
        }
        self.send_routes();
    }

    /// Checks what a reader gets of `frames` if it drops a few. Returns how many had no `gap`.
    fn check_frames(&mut self, frames: Vec<DeliveredFrame>, context: &str) -> usize {
        let mut cursor = ReaderCursor::default();
        let frames = Vec::from_iter(
            (frames.into_iter().filter(|_| self.draw_below(50) > 0))
                .map(|frame| cursor.accept_frame(frame.expires_at, frame).unwrap().frame),
        );
        let mut timestamps = BTreeSet::new();
        let all_timestamps =
            BTreeSet::from_iter(frames.iter().map(|it| it.metadata.timestamp_us.0));
        // The stage numbers its pictures in another order, so it flags a missing one early or late.
        let radius = 2 * self.reorder_depth as u64;
        let has_all_neighbors = |timestamp_us: u64| {
            let last_us = timestamp_us + radius * INTERVAL_MS * 1000;
            (0..2 * radius + 2)
                .all(|it| all_timestamps.contains(&(last_us - it * INTERVAL_MS * 1000)))
        };
        for [previous, frame] in frames.array_windows() {
            let [previous_tag, tag] = [previous, frame].map(|it| Tag::decode(&it.payload));
            let [previous, frame] = [&previous.metadata, &frame.metadata];
            let context = format!("{context}\n{previous_tag:?} {previous:?}\n{tag:?} {frame:?}");
            timestamps.insert(previous.timestamp_us);
            assert!(!timestamps.contains(&frame.timestamp_us), "repeated picture: {context}");
            assert!(frame.sequence > previous.sequence, "wrong order: {context}");
            let is_consecutive = tag.follows(previous_tag)
                && (tag.producer < FIRST_STAGE_PRODUCER || has_all_neighbors(frame.timestamp_us.0));
            assert!(!(frame.gap && is_consecutive), "false gap: {context}");
            let starts_stream = frame.keyframe && tag.producer != previous_tag.producer;
            assert!(
                frame.gap || tag.follows(previous_tag) || starts_stream,
                "missing gap: {context}"
            );
        }
        frames.iter().filter(|frame| !frame.metadata.gap).count()
    }
}

#[test]
fn gap_is_exact_no_picture_repeats_and_the_stage_decodes_across_no_loss() {
    for seed in 0..SEED_COUNT {
        let mut scenario = Scenario::new(seed);
        scenario.send_routes();
        scenario.publish_pictures(2 * GROUP_LENGTH);
        while scenario.picture_index < FRAME_COUNT {
            scenario.inject_fault();
            let picture_count = 1 + scenario.draw_below(40);
            scenario.publish_pictures(picture_count);
        }
        let events = std::mem::take(&mut scenario.network.hosts[0].events);
        scenario.network.hosts[0].frames.extend(events.into_iter().filter_map(
            |event| match event {
                HostEvent::FramePublished(frame) => Some(frame),
                _ => None,
            },
        ));
        let continuous_counts = [0, 1, 2].map(|host| {
            let frames = std::mem::take(&mut scenario.network.hosts[host].frames);
            scenario.check_frames(frames, &format!("seed={seed} host={host}"))
        });
        assert!(
            continuous_counts[0] > 80 && continuous_counts[1] > 15,
            "seed={seed} continuous_counts={continuous_counts:?}"
        );
    }
}
