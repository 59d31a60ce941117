//! Hosts joined by links with a fixed delay. Host 0 publishes `h0/camera`.

use std::collections::{BTreeMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use trackmesh_host_core::*;
use trackmesh_protocol::control::*;
use trackmesh_protocol::edit::Edit;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::ids::*;
use trackmesh_protocol::keys::{PrivateKey, Secret};
use trackmesh_protocol::limits::MAX_SENT_FRAME_LEAD;
use trackmesh_protocol::manifest::{HostRole, Manifest, Rendition, TrackKind};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::proxy::Envelope;
use trackmesh_protocol::route::{Route, RouteNode};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

pub const PAYLOAD_BYTES: usize = 5000;
const CLOCK_ORIGIN_US: u64 = 1_800_000_000_000_000;

/// Decides by source, destination and length whether a datagram is dropped.
type DropRule = Box<dyn Fn(usize, usize, usize) -> bool>;

pub struct TestHost {
    pub core: HostCore,
    pub frames: Vec<DeliveredFrame>,
    pub events: Vec<HostEvent>,
    pub reports: Vec<HostReport>,
    /// The latest `HostMessage::HeldPictures`.
    pub held_pictures: Vec<(TrackId, SessionTimestamp)>,
    pub ping_count: usize,
    pub answers_pings: bool,
    /// Added to the monotonic clock in `advance_time`.
    pub clock_jump: Duration,
    pub is_paused: bool,
    /// The envelopes that the host passed to its replica for other hosts.
    pub envelopes: Vec<Envelope>,
}

pub struct Network {
    pub now: MonotonicTime,
    pub hosts: Vec<TestHost>,
    pub manifest: Arc<Manifest>,
    pub drop_rule: DropRule,
    pub published_count: u64,
    pub revision: u64,
    /// That of new routes. A publisher with a later manifest gives keys only to its subscriptions.
    pub route_manifest_version: u64,
    /// Whether `publish_frame` declares its payloads opaque.
    pub is_opaque: bool,
    /// Whether a delivered frame whose timestamp is over 400 ms old fails the test.
    pub verifies_timestamps: bool,
    uplink_limit_bps: u64,
    pub link_delay: Duration,
    /// The arrival time, source and destination of each datagram, in order of arrival.
    pub in_flight: VecDeque<(MonotonicTime, usize, usize, Vec<u8>)>,
}

pub fn get_address(index: usize) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 1000 + index as u16))
}

pub fn get_key(index: usize) -> PrivateKey {
    PrivateKey([index as u8 + 1; 32])
}

impl Network {
    pub fn new(host_count: usize) -> Self {
        Self::with_uplink(host_count, 25_000_000)
    }

    pub fn with_uplink(host_count: usize, uplink_limit_bps: u64) -> Self {
        Self::with_links(host_count, uplink_limit_bps, Duration::from_millis(20))
    }

    pub fn with_links(host_count: usize, uplink_limit_bps: u64, link_delay: Duration) -> Self {
        let mut operations: Vec<_> = (0..host_count)
            .map(|index| Operation::AddHost {
                host: format!("h{index}"),
                role: HostRole::Performer,
                private: false,
            })
            .collect();
        operations.push(Operation::AddTrack {
            track: "h0/camera".into(),
            kind: TrackKind::Video,
            bitrate_bps: 1_500_000,
            renditions: vec![Rendition { name: "low".into(), bitrate_bps: 500_000, size: None }],
        });
        let mut network = Self {
            now: MonotonicTime(0),
            hosts: Vec::new(),
            manifest: Arc::new(Manifest::default().apply_operations(&operations).unwrap()),
            drop_rule: Box::new(|_, _, _| false),
            published_count: 0,
            revision: 1,
            route_manifest_version: 1,
            is_opaque: true,
            verifies_timestamps: true,
            uplink_limit_bps,
            link_delay,
            in_flight: VecDeque::new(),
        };
        network.hosts =
            (0..host_count).map(|index| network.start_host(index, 1, Vec::new())).collect();
        network.advance_time(if cfg!(fuzzing) { 100 } else { 1000 });
        network
    }

    pub fn start_host(&self, index: usize, incarnation: u32, edits: Vec<Edit>) -> TestHost {
        let config = HostConfig {
            session: "test".into(),
            invitation: Secret("invitation".into()),
            private_key: get_key(index),
            instance: InstanceId(0),
            addresses: vec![get_address(index)],
            uplink_limit_bps: Some(self.uplink_limit_bps),
            seed: [index as u8 + 32 * incarnation as u8; 32],
            process_history: Default::default(),
            trace: false,
        };
        let snapshot = HostSnapshot {
            revision: self.revision,
            manifest: self.manifest.clone(),
            peers: self.list_peers(),
            edits,
            ..HostSnapshot::default()
        };
        let welcome = DirectorMessage::Welcome {
            host: self.get_host_id(index),
            incarnation: Incarnation(incarnation),
            timestamp: self.get_timestamp(),
        };
        let mut core = HostCore::new(config, self.now);
        core.handle_director_connected(self.now, Duration::ZERO);
        core.handle_director_message(self.now, welcome);
        core.handle_director_message(self.now, DirectorMessage::Snapshot(Box::new(snapshot)));
        TestHost {
            core,
            frames: Vec::new(),
            events: Vec::new(),
            reports: Vec::new(),
            held_pictures: Vec::new(),
            ping_count: 0,
            answers_pings: true,
            clock_jump: Duration::ZERO,
            is_paused: false,
            envelopes: Vec::new(),
        }
    }

    pub fn list_peers(&self) -> BTreeMap<HostId, Peer> {
        let build_peer = |other| {
            let public_key = get_key(other).derive_public_key();
            (
                self.get_host_id(other),
                Peer {
                    incarnation: Incarnation(1),
                    public_key,
                    addresses: vec![get_address(other)],
                },
            )
        };
        (0..self.manifest.hosts.len()).map(build_peer).collect()
    }

    pub fn get_timestamp(&self) -> SessionTimestamp {
        SessionTimestamp(CLOCK_ORIGIN_US + self.now.0 as u64)
    }

    pub fn get_track_id(&self) -> TrackId {
        self.manifest.find_track("h0/camera").unwrap()
    }

    pub fn get_host_id(&self, index: usize) -> HostId {
        self.manifest.find_host(&format!("h{index}")).unwrap()
    }

    /// Each subscriber is a host index, its parent's node index and its backup's.
    pub fn build_route(
        &mut self,
        rendition: u8,
        subscribers: &[(usize, u8, Option<u8>)],
    ) -> Arc<Route> {
        let publisher =
            RouteNode { host: self.get_host_id(0), parent: None, backup: None, subscriber: false };
        let others = subscribers.iter().map(|&(index, parent, backup)| RouteNode {
            host: self.get_host_id(index),
            parent: Some(parent),
            backup,
            subscriber: true,
        });
        let nodes = [publisher].into_iter().chain(others).collect();
        self.revision += 1;
        Arc::new(Route {
            id: RouteId(self.revision as u32),
            stream: StreamId { track: self.get_track_id(), rendition },
            manifest_version: self.route_manifest_version,
            track_name: "h0/camera".into(),
            kind: TrackKind::Video,
            bitrate_bps: 1_500_000,
            nodes,
            dormant_count: 0,
        })
    }

    /// Only the publisher hears of the route.
    pub fn set_route(&mut self, subscribers: &[(usize, u8, Option<u8>)]) {
        let routes = vec![self.build_route(0, subscribers)];
        self.send_update(0, SessionUpdate::RoutesChanged { routes, removed: Vec::new() });
    }

    pub fn send_update(&mut self, index: usize, update: SessionUpdate) {
        self.revision += 1;
        let (revision, timestamp) = (self.revision, self.get_timestamp());
        let message =
            DirectorMessage::Update { revision, timestamp, update, proof: Default::default() };
        self.hosts[index].core.handle_director_message(self.now, message);
    }

    pub fn isolate_hosts(&mut self, indices: &'static [usize]) {
        self.drop_rule = Box::new(|source, destination, _| {
            indices.contains(&source) || indices.contains(&destination)
        });
    }

    pub fn publish_frame(
        &mut self,
        rendition: Option<&str>,
        keyframe: bool,
        payload: &[u8],
    ) -> Result<PublishReceipt, PublishError> {
        let metadata = PublishMetadata { keyframe, timestamp_us: None };
        let annotations = FrameAnnotations { is_opaque: self.is_opaque, ..Default::default() };
        let core = &mut self.hosts[0].core;
        core.publish_annotated_frame(self.now, "camera", rendition, metadata, payload, &annotations)
    }

    /// Publishes a frame that leaves as long before its timestamp as any can, because one that is due
    /// follows it. Returns that timestamp.
    pub fn send_leading_frame(&mut self) -> SessionTimestamp {
        let timestamp =
            SessionTimestamp(self.get_timestamp().0 + MAX_SENT_FRAME_LEAD.as_micros() as u64);
        for timestamp_us in [Some(timestamp), Some(self.get_timestamp())] {
            let metadata = PublishMetadata { keyframe: true, timestamp_us };
            self.hosts[0].core.publish_frame(self.now, "camera", None, metadata, &[1]).unwrap();
        }
        timestamp
    }

    /// Publishes at 30 frames a second. Each payload repeats its frame's index.
    pub fn publish_frames(&mut self, count: u64) {
        for _ in 0..count {
            self.publish_frame(
                None,
                self.published_count == 0,
                &[self.published_count as u8; PAYLOAD_BYTES],
            )
            .unwrap();
            self.published_count += 1;
            self.advance_time(33);
        }
    }

    pub fn advance_time(&mut self, milliseconds: u64) {
        for _ in 0..milliseconds {
            self.now += Duration::from_millis(1);
            while let Some((_, source, destination, datagram)) =
                self.in_flight.pop_front_if(|(arrival, ..)| *arrival <= self.now)
            {
                let now = self.now + self.hosts[destination].clock_jump;
                // Datagrams for a previous incarnation are refused.
                let _ = self.hosts[destination].core.handle_datagram(
                    now,
                    get_address(source),
                    &datagram,
                );
            }
            (0..self.hosts.len()).for_each(|index| self.drive_host(index));
        }
    }

    fn drive_host(&mut self, index: usize) {
        let timestamp = self.get_timestamp();
        let host = &mut self.hosts[index];
        if host.is_paused {
            return;
        }
        let now = self.now + host.clock_jump;
        if host.core.poll_timeout() <= now {
            host.core.handle_timeout(now);
        }
        let mut buffer = Vec::new();
        while let Some(transmit) = host.core.poll_transmit(now, &mut buffer) {
            let destination = usize::from(transmit.destination.port().wrapping_sub(1000));
            for datagram in buffer[transmit.range].chunks(transmit.segment_size) {
                if !(self.drop_rule)(index, destination, datagram.len()) {
                    self.in_flight.push_back((
                        self.now + self.link_delay,
                        index,
                        destination,
                        datagram.to_vec(),
                    ));
                }
            }
        }
        while let Some(message) = host.core.poll_director_message() {
            host.ping_count += usize::from(matches!(message, HostMessage::Ping { .. }));
            if let HostMessage::Ping { sent_at } = message
                && host.answers_pings
            {
                host.core.handle_director_message(
                    now,
                    DirectorMessage::Pong { sent_at, timestamp, signature: 0 },
                );
            } else if let HostMessage::Report(report) = message {
                host.reports.push(report);
            } else if let HostMessage::HeldPictures(pictures) = message {
                host.held_pictures = pictures;
            } else if let HostMessage::Proxied(envelope) = message {
                host.envelopes.push(envelope);
            }
        }
        while let Some(event) = host.core.poll_event() {
            match event {
                HostEvent::Frame(frame) => {
                    assert!(
                        !self.verifies_timestamps
                            || timestamp.0 <= frame.metadata.timestamp_us.0 + 400_000,
                        "late frame: {:?}",
                        frame.metadata
                    );
                    host.frames.push(frame);
                }
                event => host.events.push(event),
            }
        }
    }

    pub fn get_sequences(&self, index: usize) -> Vec<u64> {
        self.hosts[index].frames.iter().map(|frame| frame.metadata.sequence).collect()
    }

    pub fn get_counters(&self, index: usize) -> HostCounters {
        self.hosts[index].core.get_status(self.now).counters
    }

    pub fn assert_all_delivered(&mut self, indices: &[usize]) {
        self.advance_time(500);
        for &index in indices {
            assert_eq!(
                self.get_sequences(index),
                Vec::from_iter(0..self.published_count),
                "host_index={index}"
            );
            for frame in &self.hosts[index].frames {
                assert_eq!(frame.payload, vec![frame.metadata.sequence as u8; PAYLOAD_BYTES]);
            }
        }
    }
}
