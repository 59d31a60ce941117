//! A generated session that drives the planner as the director does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use trackmesh_planner::{PlanInput, plan_session, validate_delta};
use trackmesh_protocol::ids::{HostId, RouteId, StreamId, TrackId};
use trackmesh_protocol::layout::{Region, Slot};
use trackmesh_protocol::manifest::{
    Host, HostRole, Manifest, Rendition, Subscription, Track, TrackKind,
};
use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};
use trackmesh_protocol::plan::{DegradationState, Plan, PlanDelta};

pub const UPLINK_BPS: u64 = 25_000_000;
const RELAY_UPLINK_BPS: u64 = 1_000_000_000;
const MAX_STAGES: usize = 60;

#[derive(Clone, Copy, Debug)]
pub struct Parameters {
    pub performer_count: u32,
    pub relay_count: u32,
    /// The first performers are private.
    pub private_count: u32,
    pub video_bps: u64,
    pub rendition_bps: Option<u64>,
    /// Subscriptions of each performer.
    pub video_count: usize,
    pub audio_count: usize,
    /// Each performer draws its videos in slots of these shares of the canvas's width and height.
    pub slot_scales: &'static [f64],
    pub uplink_bps: u64,
    pub max_one_way_delay_ms: f64,
    /// Share of the pairs of performers without a link.
    pub unreachable_share: f64,
}

pub const REFERENCE: Parameters = Parameters {
    performer_count: 40,
    relay_count: 0,
    private_count: 0,
    video_bps: 1_500_000,
    rendition_bps: None,
    video_count: 10,
    audio_count: 10,
    slot_scales: &[],
    uplink_bps: UPLINK_BPS,
    max_one_way_delay_ms: 50.0,
    unreachable_share: 0.0,
};
pub const OVERLOAD: Parameters = Parameters { video_bps: 3_000_000, ..REFERENCE };
pub const HEAVY: Parameters = Parameters { video_count: 6, audio_count: 14, ..OVERLOAD };
/// One slot of 1280x720, three of 640x360 and six of 320x180, beside a broadcast.
pub const REAL_SHOW: Parameters = Parameters {
    slot_scales: &[0.667, 0.333, 0.333, 0.333, 0.167, 0.167, 0.167, 0.167, 0.167, 0.167],
    uplink_bps: 14_500_000,
    ..OVERLOAD
};
pub const GLOBAL: Parameters = Parameters { max_one_way_delay_ms: 130.0, ..REFERENCE };
pub const HOME_NETWORKS: Parameters =
    Parameters { relay_count: 2, private_count: 4, unreachable_share: 0.25, ..REFERENCE };

pub fn create_slot(source: Option<&str>, scale: f64) -> Slot {
    Slot {
        name: String::new(),
        source: source.map(str::to_owned),
        region: Region { x: 0.0, y: 0.0, width: scale, height: scale },
        crop: None,
        chroma_key: None,
        label: None,
    }
}

pub struct Session {
    pub parameters: Parameters,
    pub manifest: Manifest,
    pub plan: Plan,
    pub measurements: BTreeMap<HostId, Arc<HostMeasurement>>,
    pub suspects: BTreeSet<HostId>,
    pub retirable: BTreeSet<RouteId>,
    pub random: ChaCha8Rng,
    /// Tracks by decreasing popularity.
    pub ranking: Vec<TrackId>,
}

impl Session {
    /// Creates a session with an empty plan. Performer `n` publishes the video tracks `4n` and
    /// `4n + 1`, and the audio tracks `4n + 2` and `4n + 3`.
    pub fn new(parameters: Parameters, seed: u64) -> Self {
        let mut session = Self {
            parameters,
            manifest: Manifest::default(),
            plan: Plan::default(),
            measurements: BTreeMap::new(),
            suspects: BTreeSet::new(),
            retirable: BTreeSet::new(),
            random: ChaCha8Rng::seed_from_u64(seed),
            ranking: Vec::new(),
        };
        (0..parameters.performer_count + parameters.relay_count)
            .for_each(|id| session.add_host(HostId(id)));
        session.add_links();
        session.ranking = session.manifest.tracks.keys().copied().collect();
        session.ranking.shuffle(&mut session.random);
        session.change_scene(0);
        session
    }

    fn add_host(&mut self, id: HostId) {
        let is_relay = id.0 >= self.parameters.performer_count;
        let (role, uplink_bps) = if is_relay {
            (HostRole::Relay, RELAY_UPLINK_BPS)
        } else {
            (HostRole::Performer, self.parameters.uplink_bps)
        };
        let private = id.0 < self.parameters.private_count;
        self.manifest.hosts.insert(
            id,
            Host {
                name: format!("host{id}"),
                role,
                private,
                layout: Default::default(),
                uplink_bps: None,
                take_number: None,
            },
        );
        let measurement = HostMeasurement {
            uplink_limit_bps: uplink_bps,
            uplink_estimate_bps: uplink_bps,
            ..Default::default()
        };
        self.measurements.insert(id, Arc::new(measurement));
        for index in 0..if is_relay { 0 } else { 4 } {
            let (kind, bitrate_bps, rendition_bps) = match index {
                0 | 1 => {
                    (TrackKind::Video, self.parameters.video_bps, self.parameters.rendition_bps)
                }
                _ => (TrackKind::Audio, 64_000, None),
            };
            let rendition = rendition_bps.map(|bitrate_bps| Rendition {
                name: "low".into(),
                bitrate_bps,
                size: None,
            });
            let track = Track {
                name: format!("host{id}/track{index}"),
                publisher: id,
                kind,
                bitrate_bps,
                renditions: Vec::from_iter(rendition),
                subscriptions: BTreeMap::new(),
                input: Default::default(),
            };
            self.manifest.tracks.insert(TrackId(4 * id.0 + index), track);
        }
    }

    fn add_links(&mut self) {
        const AREAS: [(f64, f64); 5] =
            [(0.0, 0.0), (1.0, 0.0), (0.3, 0.3), (0.55, -0.25), (0.85, 0.3)];
        const LOCAL_DELAY_MS: f64 = 7.0;
        let areas: Vec<_> =
            self.measurements.keys().map(|_| AREAS[self.random.random_range(0..5)]).collect();
        for (host, (x, y)) in (0..).zip(&areas) {
            for (peer, (peer_x, peer_y)) in (0..host).zip(&areas) {
                if host < self.parameters.performer_count
                    && self.random.random_bool(self.parameters.unreachable_share)
                {
                    continue;
                }
                let distance = (x - peer_x).hypot(y - peer_y);
                let delay_ms = LOCAL_DELAY_MS
                    + distance * (self.parameters.max_one_way_delay_ms - LOCAL_DELAY_MS);
                let link = LinkMeasurement {
                    reachable: true,
                    round_trip_us: (delay_ms * 2000.0) as u32,
                    loss_permille: 0,
                };
                self.get_measurement_mut(HostId(host)).links.insert(HostId(peer), link);
                self.get_measurement_mut(HostId(peer)).links.insert(HostId(host), link);
            }
        }
    }

    pub fn get_measurement_mut(&mut self, host: HostId) -> &mut HostMeasurement {
        Arc::make_mut(self.measurements.get_mut(&host).unwrap())
    }

    pub fn get_track_mut(&mut self, track: TrackId) -> &mut Track {
        self.manifest.tracks.get_mut(&track).unwrap()
    }

    pub fn add_subscription(&mut self, host: HostId, track: TrackId, priority: i32) {
        let subscription = Subscription {
            priority,
            standby: false,
            quality: Default::default(),
            bus: Default::default(),
            since_version: self.manifest.version,
        };
        self.get_track_mut(track).subscriptions.insert(host, subscription);
    }

    /// Replaces `replaced_count` subscriptions of each kind at each performer.
    pub fn change_scene(&mut self, replaced_count: usize) {
        self.manifest.version += 1;
        for host in (0..self.parameters.performer_count).map(HostId) {
            self.replace_subscriptions(host, replaced_count);
            self.fill_slots(host, true);
        }
    }

    /// Removes `replaced_count` subscriptions of each kind, and any above the count in
    /// `parameters`. Then subscribes to other tracks by Zipf popularity, up to that count.
    pub fn replace_subscriptions(&mut self, host: HostId, replaced_count: usize) {
        let Parameters { video_count, audio_count, .. } = self.parameters;
        for (kind, count) in [(TrackKind::Video, video_count), (TrackKind::Audio, audio_count)] {
            let tracks = &self.manifest.tracks;
            let (mut subscribed, available): (Vec<_>, Vec<_>) = (self.ranking.iter().copied())
                .filter(|id| tracks.get(id).is_some_and(|track| track.kind == kind))
                .zip(1u32..)
                .filter(|(id, _)| tracks[id].publisher != host)
                .partition(|(id, _)| tracks[id].subscriptions.contains_key(&host));
            subscribed.shuffle(&mut self.random);
            let kept_count = subscribed.len().saturating_sub(replaced_count).min(count);
            for (track, _) in &subscribed[kept_count..] {
                self.get_track_mut(*track).subscriptions.remove(&host);
            }
            let added =
                available.sample_weighted(&mut self.random, count - kept_count, |(_, rank)| {
                    1.0 / f64::from(*rank)
                });
            for (track, _) in added.unwrap() {
                self.add_subscription(host, *track, 0);
            }
        }
        self.fill_slots(host, false);
    }

    /// Draws the videos of `host` in its slots. Each keeps its slot, unless `swaps_slots`.
    pub fn fill_slots(&mut self, host: HostId, swaps_slots: bool) {
        let tracks = self.manifest.tracks.values().filter(|track| {
            track.kind == TrackKind::Video && track.subscriptions.contains_key(&host)
        });
        let mut names = Vec::from_iter(tracks.map(|track| track.name.clone()));
        let slots = &mut self.manifest.hosts.get_mut(&host).unwrap().layout.slots;
        let scales = self.parameters.slot_scales.iter().skip(slots.len());
        slots.extend(scales.map(|scale| create_slot(None, *scale)));
        for slot in slots.iter_mut() {
            slot.source.take_if(|name| swaps_slots || !names.contains(name));
            names.retain(|name| slot.source.as_ref() != Some(name));
        }
        for slot in slots.iter_mut().filter(|slot| slot.source.is_none()) {
            let index = (0..names.len()).choose(&mut self.random);
            slot.source = index.map(|index| names.swap_remove(index));
        }
    }

    pub fn get_input(&self) -> PlanInput<'_> {
        let Self { manifest, plan, measurements, suspects, retirable, .. } = self;
        PlanInput { cancellation: None, manifest, plan, measurements, suspects, retirable }
    }

    /// Runs the planner once, and validates and applies its delta.
    pub fn run_planner(&mut self) -> Option<PlanDelta> {
        let delta = plan_session(&self.get_input())?;
        assert_eq!(validate_delta(&self.get_input(), &delta), Ok(()));
        self.plan.apply_delta(&delta);
        Some(delta)
    }

    pub fn adopt_routes(&mut self) {
        self.retirable = self.plan.iter_previous_routes().map(|route| route.id).collect();
    }

    /// Adopts routes and plans until nothing changes. Returns the number of deltas.
    pub fn settle_plan(&mut self) -> usize {
        let stage_count = (0..MAX_STAGES).find(|_| {
            self.adopt_routes();
            self.run_planner().is_none()
        });
        stage_count.unwrap_or_else(|| panic!("the plan still changes after {MAX_STAGES} stages"))
    }

    pub fn count_degradations(&self, state: DegradationState) -> usize {
        self.plan.degradations.iter().filter(|entry| entry.state == state).count()
    }

    /// Returns the parent of each receiver in the current routes.
    pub fn collect_parents(&self) -> BTreeMap<(StreamId, HostId), HostId> {
        let routes = self.plan.streams.values().map(|routes| &routes.current);
        let edges = routes.flat_map(|route| {
            route.nodes.iter().filter_map(|node| {
                Some(((route.stream, node.host), route.get_node(node.parent?).host))
            })
        });
        edges.collect()
    }

    pub fn count_moved_edges(&self, old_parents: &BTreeMap<(StreamId, HostId), HostId>) -> usize {
        let parents = self.collect_parents();
        parents
            .iter()
            .filter(|(key, parent)| old_parents.get(key).is_some_and(|old| old != *parent))
            .count()
    }

    /// Returns the payload bitrate that subscribers receive, as a share of the performers' uplinks.
    pub fn compute_payload_share(&self) -> f64 {
        let payloads_bps = self.plan.streams.values().map(|routes| {
            let subscribers = routes.current.nodes.iter().filter(|node| node.subscriber);
            routes.current.bitrate_bps * subscribers.count() as u64
        });
        payloads_bps.sum::<u64>() as f64
            / (u64::from(self.parameters.performer_count) * self.parameters.uplink_bps) as f64
    }
}
