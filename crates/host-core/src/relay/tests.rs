//! Injects duplicates below the transport, which no correct peer sends.

use std::sync::Arc;

use bytes::Bytes;
use trackmesh_protocol::ids::{HostId, Incarnation, RouteId, StreamId, TrackId};
use trackmesh_protocol::keys::PrivateKey;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::route::{Route, RouteNode};
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};
use trackmesh_transport::{Endpoint, EndpointConfig, InboundMessage};

use super::Relay;
use crate::event::{EventSink, HostEvent, TraceEvent};
use crate::links::Links;
use crate::message::*;
use crate::signaling_budget::RedundancyBudget;

const PARENT: HostId = HostId(0);
const SIBLING: HostId = HostId(1);
const LOCAL_HOST: HostId = HostId(2);
const STREAM: StreamId = StreamId { track: TrackId(0), rendition: 0 };
const NOW: MonotonicTime = MonotonicTime(0);

struct Subscriber {
    relay: Relay,
    endpoint: Endpoint,
    events: EventSink,
    encryptor: FrameEncryptor,
}

fn create_keyring(host: HostId) -> Keyring {
    let get_key = |host: HostId| PrivateKey([host.0 as u8 + 1; 32]);
    let mut keyring = Keyring::new(get_key(host), "test", &[1; 32]);
    for other in [PARENT, SIBLING, LOCAL_HOST] {
        keyring.insert_joined_host(other, get_key(other).derive_public_key());
    }
    keyring
}

impl Subscriber {
    fn new() -> Self {
        let config = EndpointConfig {
            host: LOCAL_HOST,
            incarnation: Incarnation(1),
            private_key: PrivateKey([1; 32]),
            session: "test".into(),
            uplink_limit_bps: Some(25_000_000),
            seed: [1; 32],
        };
        let endpoint = Endpoint::new(config, NOW);
        let events = EventSink { trace_enabled: true, ..EventSink::default() };
        let (mut segment, mut keyring) = (build_segment(), create_keyring(PARENT));
        let (encryptor, keys) = StreamKeys::default().create_segment_key(
            &mut keyring,
            segment.route.iter_subscribers(),
            0,
        );
        segment.keys = Some(keys);
        let relay = Relay::new(NOW, create_keyring(LOCAL_HOST));
        let mut subscriber = Self { relay, endpoint, events, encryptor };
        subscriber.receive_original(PARENT, &encode_segment(&segment, &mut keyring));
        subscriber
    }

    fn receive_message(&mut self, peer: HostId, body: &Bytes, retransmitted: bool) {
        let Self { relay, endpoint, events, .. } = self;
        let redundancy_budget = &mut RedundancyBudget::new();
        let mut links =
            Links { now: NOW, local_host: LOCAL_HOST, endpoint, events, redundancy_budget };
        let body = body.clone();
        let message = InboundMessage { peer, body, retransmitted, origin_time: NOW, sent_at: NOW };
        relay.handle_message(&mut links, decode_message(&message.body).unwrap(), &message);
    }

    fn receive_original(&mut self, peer: HostId, body: &Bytes) {
        self.receive_message(peer, body, false);
    }

    fn receive_retransmission(&mut self, body: &Bytes) {
        self.receive_message(PARENT, body, true);
    }

    fn count_non_repair_duplicates(&self) -> usize {
        let is_counted = |event: &&HostEvent| {
            matches!(event, HostEvent::Trace(TraceEvent::Duplicate { repair: false, .. }))
        };
        self.events.queue.iter().filter(is_counted).count()
    }
}

fn build_segment() -> Segment {
    let nodes = [(PARENT, None), (SIBLING, Some(0)), (LOCAL_HOST, Some(0))]
        .map(|(host, parent)| RouteNode { host, parent, backup: None, subscriber: host != PARENT });
    let route = Route {
        id: RouteId(1),
        stream: STREAM,
        manifest_version: 1,
        track_name: "parent/camera".into(),
        kind: TrackKind::Video,
        bitrate_bps: 1_500_000,
        nodes: nodes.into(),
        dormant_count: 0,
    };
    Segment {
        route: Arc::new(route),
        incarnation: Incarnation(1),
        number: 0,
        first_frame: 0,
        base_timestamp: SessionTimestamp(0),
        edit_version: 0,
        is_idle: false,
        is_handover: false,
        monitor_hosts: Vec::new(),
        input_delay_ms: 0,
        publisher_delays_ms: Vec::new(),
        keys: None,
    }
}

fn encode_keyframe() -> Vec<Bytes> {
    let encryptor = Subscriber::new().encryptor;
    let header = FragmentHeader {
        stream: STREAM,
        incarnation: Incarnation(1),
        segment: 0,
        frame: 0,
        index: 0,
        last: false,
        excess: false,
    };
    let frame_header = FrameHeader {
        timestamp_offset_us: 0,
        sequence_offset: 0,
        sequence_step: 1,
        frame_type: FrameType::Keyframe,
        edit_version: 0,
    };
    let ciphertext = encryptor.encrypt_payload(0, &frame_header.encode_metadata(), &[7; 40_000]);
    let fragments = encode_fragments(header, &frame_header, &ciphertext);
    fragments.into_iter().map(|(_, body)| body).collect()
}

#[test]
fn a_second_original_counts_beside_parity_and_beside_a_retransmission() {
    let fragments = encode_keyframe();
    let (last, all_but_last) = fragments.split_last().unwrap();
    let parity = encode_parity(all_but_last.iter().step_by(PARITY_GROUP_COUNT), 0).unwrap();
    for repair in [&parity, &fragments[0]] {
        let mut subscriber = Subscriber::new();
        for body in &fragments[1..] {
            subscriber.receive_original(PARENT, body);
        }
        subscriber.receive_retransmission(repair);
        subscriber.receive_retransmission(last);
        assert_eq!(subscriber.events.counters.delivered_frames, 1);
        // The first of these is the delayed original of the repaired fragment.
        for (expected_count, body) in
            [&fragments[0], &fragments[0], &fragments[1], last].into_iter().enumerate()
        {
            subscriber.receive_original(PARENT, body);
            assert_eq!(subscriber.count_non_repair_duplicates(), expected_count);
        }
    }
}

#[test]
fn a_repair_request_explains_only_the_copies_of_a_supplier_other_than_the_parent() {
    let fragment = &encode_keyframe()[0];
    for (supplier, second_source, expected_count) in
        [(SIBLING, SIBLING, 0), (SIBLING, PARENT, 1), (PARENT, PARENT, 1), (PARENT, SIBLING, 1)]
    {
        let mut subscriber = Subscriber::new();
        let stream = subscriber.relay.streams.get_mut(&STREAM).unwrap();
        stream.repair_deadlines.insert(supplier, MonotonicTime::MAX);
        subscriber.receive_original(PARENT, fragment);
        subscriber.receive_original(second_source, fragment);
        assert_eq!(
            subscriber.count_non_repair_duplicates(),
            expected_count,
            "supplier={supplier} second_source={second_source}"
        );
    }
}
