//! Plays video frames through a plan's uplink queues, without loss, jitter or repairs.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::route::Route;

use crate::model::Session;

const FRAME_INTERVAL_US: i64 = 33_333;
const KEYFRAME_PERIOD: i64 = 60;
const KEYFRAME_RATIO: f64 = 8.0;
/// The first frames fill the queues, and the next `KEYFRAME_PERIOD` are measured.
const WARM_UP_FRAME_COUNT: i64 = 30;
/// Three datagrams are sent as one unit.
const CHUNK_BITS: i64 = 30_000;
const FEEDBACK_SHARE: f64 = 0.015;
const HOP_DELAY_US: i64 = 3000;
/// The scheduler treats a copy as this much older for each hop below its receiver.
const LEAD_PER_HOP_US: i64 = 35_000;

/// One host in one route.
#[derive(Default)]
struct Position {
    host: usize,
    link_delay_us: i64,
    subtree_height: i64,
    is_subscriber: bool,
    children: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Chunk {
    receiver: usize,
    captured_us: i64,
    /// For the last chunk of a measured frame: whether that is a keyframe.
    completed_frame: Option<bool>,
    bits: i64,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Event {
    Arrival(Chunk),
    UplinkIdle(usize),
}

#[derive(Clone, Default)]
struct Uplink {
    video_bps: i64,
    is_sending: bool,
    queue: BinaryHeap<Reverse<(i64, Chunk)>>,
}

#[derive(Default)]
struct Playback {
    positions: Vec<Position>,
    uplinks: Vec<Uplink>,
    events: BinaryHeap<Reverse<(i64, Event)>>,
}

/// Returns whether each delivered frame is a keyframe, and its delay in milliseconds.
pub fn measure_frame_delays(session: &Session) -> Vec<(bool, f64)> {
    let mut random = ChaCha8Rng::seed_from_u64(session.manifest.version);
    let mut playback = Playback::default();
    playback.uplinks.resize(session.manifest.hosts.len(), Uplink::default());
    for (host, measurement) in &session.measurements {
        playback.uplinks[host.0 as usize].video_bps =
            (measurement.uplink_estimate_bps as f64 * (1.0 - FEEDBACK_SHARE)) as i64;
    }
    for route in session.plan.streams.values().map(|routes| &routes.current) {
        if route.kind == TrackKind::Video {
            playback.add_frames(route, &mut random);
            playback.add_positions(session, route);
            continue;
        }
        for parent in route.nodes.iter().filter_map(|node| node.parent) {
            playback.uplinks[route.get_node(parent).host.0 as usize].video_bps -=
                route.wire_bitrate_bps() as i64;
        }
    }
    playback.play_frames()
}

impl Playback {
    /// Schedules the frames of `route` at the next position to be added.
    fn add_frames(&mut self, route: &Route, random: &mut ChaCha8Rng) {
        let period_bits = route.wire_bitrate_bps() as f64 * 2.0;
        let delta_bits = period_bits / (KEYFRAME_PERIOD as f64 - 1.0 + KEYFRAME_RATIO);
        let phase = random.random_range(0..KEYFRAME_PERIOD);
        let start_us = random.random_range(0..FRAME_INTERVAL_US);
        for frame in 0..WARM_UP_FRAME_COUNT + KEYFRAME_PERIOD {
            let is_keyframe = frame % KEYFRAME_PERIOD == phase;
            let ratio = if is_keyframe { KEYFRAME_RATIO } else { 1.0 };
            let frame_bits = (delta_bits * ratio * random.random_range(0.7..1.3)) as i64;
            let captured_us = start_us + frame * FRAME_INTERVAL_US;
            for remaining_bits in (1..=frame_bits).rev().step_by(CHUNK_BITS as usize) {
                let is_measured = remaining_bits <= CHUNK_BITS && frame >= WARM_UP_FRAME_COUNT;
                let chunk = Chunk {
                    receiver: self.positions.len(),
                    captured_us,
                    completed_frame: is_measured.then_some(is_keyframe),
                    bits: remaining_bits.min(CHUNK_BITS),
                };
                self.events.push(Reverse((captured_us, Event::Arrival(chunk))));
            }
        }
    }

    fn add_positions(&mut self, session: &Session, route: &Route) {
        let root = self.positions.len();
        self.positions.extend(route.nodes.iter().map(|node| Position {
            host: node.host.0 as usize,
            is_subscriber: node.subscriber,
            ..Position::default()
        }));
        for (index, node) in route.nodes.iter().enumerate().rev() {
            let Some(parent) = node.parent else { continue };
            let link = session.measurements[&route.get_node(parent).host].links[&node.host];
            let child = &mut self.positions[root + index];
            child.link_delay_us = i64::from(link.round_trip_us) / 2 + HOP_DELAY_US;
            let height = child.subtree_height + 1;
            let parent = &mut self.positions[root + usize::from(parent)];
            parent.subtree_height = parent.subtree_height.max(height);
            parent.children.push(root + index);
        }
    }

    fn play_frames(mut self) -> Vec<(bool, f64)> {
        let mut delays_ms = Vec::new();
        while let Some(Reverse((now_us, event))) = self.events.pop() {
            match event {
                Event::UplinkIdle(host) => self.send_chunk(now_us, host),
                Event::Arrival(chunk) => {
                    if self.positions[chunk.receiver].is_subscriber {
                        let delay_ms = (now_us - chunk.captured_us) as f64 / 1e3;
                        delays_ms.extend(chunk.completed_frame.zip(Some(delay_ms)));
                    }
                    self.enqueue_copies(now_us, chunk);
                }
            }
        }
        delays_ms
    }

    fn enqueue_copies(&mut self, now_us: i64, chunk: Chunk) {
        let Position { host, ref children, .. } = self.positions[chunk.receiver];
        for &receiver in children {
            let child = &self.positions[receiver];
            let lead_us = child.link_delay_us + LEAD_PER_HOP_US * child.subtree_height;
            let copy = Chunk { receiver, ..chunk };
            self.uplinks[host].queue.push(Reverse((chunk.captured_us - lead_us, copy)));
        }
        if !self.uplinks[host].is_sending {
            self.send_chunk(now_us, host);
        }
    }

    fn send_chunk(&mut self, now_us: i64, host: usize) {
        let uplink = &mut self.uplinks[host];
        uplink.is_sending = !uplink.queue.is_empty();
        let Some(Reverse((_, chunk))) = uplink.queue.pop() else { return };
        let sent_us = now_us + chunk.bits * 1_000_000 / uplink.video_bps;
        let arrival_us = sent_us + self.positions[chunk.receiver].link_delay_us;
        self.events.push(Reverse((sent_us, Event::UplinkIdle(host))));
        self.events.push(Reverse((arrival_us, Event::Arrival(chunk))));
    }
}
