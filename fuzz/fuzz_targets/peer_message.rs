//! Arbitrary messages from authenticated peers to a publisher, a relay and a subscriber.

#![no_main]

#[expect(dead_code, reason = "the module also serves the tests of host-core")]
#[path = "../../crates/host-core/tests/host/network.rs"]
mod network;

use std::sync::Arc;

use network::{Network, get_key};
use serde::{Deserialize, Serialize};
use trackmesh_fuzz::{MessageInput, decode_steps, encode_steps, write_seeds};
use trackmesh_host_core::message::*;
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::edit::{AppliedEdit, EditOperation};
use trackmesh_protocol::ids::{EditId, Incarnation, StreamId};
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_transport::InboundMessage;

const HOST_COUNT: usize = 3;
/// Fills the payloads that lack the publisher's key. No other payload has it.
const FORGED_BYTE: u8 = 0xf0;

#[derive(Serialize, Deserialize)]
enum Step {
    Message { receiver: u8, from_successor: bool, age_ms: i16, message: MessageInput },
    Publish,
    Advance { milliseconds: u8 },
}

/// With a first field of true, the message is made with the publisher's keys. Otherwise it is forged.
#[derive(Serialize, Deserialize)]
enum Message {
    /// The stream, incarnation, segment and frame, then the part to send and the payload length.
    Fragment(bool, StreamId, Incarnation, u32, u64, FrameHeader, u8, u16),
    Segment(bool, Segment),
    Signal(StreamId, Signal),
    Observation(Observation),
    EditPage(bool, EditPage),
}

/// Every such keyring creates the same first segment key.
fn create_keyring(is_authentic: bool) -> Keyring {
    Keyring::new(get_key(usize::from(!is_authentic)), "test", &[u8::from(is_authentic); 32])
}

fn encode_message(route: &Route, message: &Message) -> Vec<u8> {
    match *message {
        Message::Fragment(
            is_authentic,
            stream,
            incarnation,
            segment,
            frame,
            frame_header,
            index,
            length,
        ) => {
            let (last, excess) = (false, index >= 128);
            let header =
                FragmentHeader { stream, incarnation, segment, frame, index: 0, last, excess };
            let (encryptor, _) = StreamKeys::default().create_segment_key(
                &mut create_keyring(is_authentic),
                route.iter_subscribers(),
                segment,
            );
            let payload = vec![if is_authentic { 0 } else { FORGED_BYTE }; length.into()];
            let ciphertext =
                encryptor.encrypt_payload(frame, &frame_header.encode_metadata(), &payload);
            let fragments = encode_fragments(header, &frame_header, &ciphertext);
            fragments[usize::from(index) % fragments.len()].1.to_vec()
        }
        Message::Segment(is_authentic, ref segment) => {
            encode_segment(segment, &mut create_keyring(is_authentic)).into()
        }
        Message::Signal(stream, ref signal) => encode_signal(stream, signal).into(),
        Message::Observation(observation) => encode_observation(observation).into(),
        Message::EditPage(is_authentic, ref page) => {
            let mut empty_page = EditPage { changes: Vec::new(), ..*page };
            let head = &mut empty_page.head;
            // The page then passes for a whole log.
            if head.digest == [0; 32] {
                let mut digest = LogDigest::default();
                page.changes.iter().for_each(|(version, _)| digest.record_change(*version));
                head.digest = digest.compute_hash(&page.changes.iter().copied().collect());
            }
            let fields = head.encode_signed_fields(page.track, page.incarnation);
            head.signature =
                create_keyring(is_authentic).sign_message(SignedContent::EditLogHead, &fields);
            let mut messages = encode_edit_pages(empty_page, page.changes.iter().copied());
            messages.next().unwrap_or_default().into()
        }
    }
}

/// Starts the stream, and returns its route and a valid message of each kind for it.
fn start_stream(network: &mut Network) -> (Arc<Route>, Vec<Message>) {
    let route = network.build_route(0, &[(1, 0, None), (2, 1, Some(0))]);
    let update = SessionUpdate::RoutesChanged { routes: vec![route.clone()], removed: Vec::new() };
    network.send_update(0, update);
    network.publish_frames(2);
    let (stream, incarnation, base_timestamp) =
        (route.stream, Incarnation(1), network.get_timestamp());
    let signals = [
        Signal::Advertisement { incarnation, segment: 0, frame: 3 },
        Signal::SegmentRequest { segment: 0 },
        Signal::RepairRelease { route: route.id },
        Signal::Decline { route: route.id },
        Signal::KeyframeRequest,
        Signal::EditRequest { incarnation, base_version: 0 },
        Signal::OffloadRequest { route: route.id },
        Signal::SegmentDelta(SegmentDelta {
            incarnation,
            number: 1,
            message_bytes: 8,
            block: vec![4, 8, 0, 0],
        }),
    ];
    let requests = [RepairCause::Hole, RepairCause::Silence, RepairCause::Offload].map(|cause| {
        let holdings = vec![Holding::Partial(vec![1])];
        Signal::RepairRequest(RepairRequest {
            incarnation,
            route: route.id,
            cause,
            is_starved: cause == RepairCause::Silence,
            first_frame: 0,
            holdings,
        })
    });
    let edit = AppliedEdit {
        id: EditId(1),
        target_timestamp_us: base_timestamp,
        operation: EditOperation::Blank,
    };
    let mut keyring = create_keyring(true);
    for (host, peer) in network.list_peers() {
        keyring.insert_joined_host(host, peer.public_key);
    }
    let segment = Segment {
        keys: Some(
            StreamKeys::default().create_segment_key(&mut keyring, route.iter_subscribers(), 1).1,
        ),
        route: route.clone(),
        incarnation,
        number: 1,
        first_frame: 2,
        base_timestamp,
        edit_version: 1,
        is_idle: false,
        is_handover: false,
        monitor_hosts: Vec::new(),
        input_delay_ms: 0,
        publisher_delays_ms: Vec::new(),
    };
    let page = EditPage {
        track: stream.track,
        incarnation,
        head: LogHead { version: 1, ..LogHead::default() },
        base_version: 0,
        changes: vec![(1, EditChange::Insert(edit))],
    };
    let header = FrameHeader {
        timestamp_offset_us: 0,
        sequence_offset: 0,
        sequence_step: 1,
        frame_type: FrameType::Keyframe,
        edit_version: 1,
    };
    let media = [true, false].into_iter().flat_map(|is_authentic| {
        [
            Message::Segment(is_authentic, segment.clone()),
            Message::Fragment(is_authentic, stream, incarnation, 1, 2, header, 0, 100),
            Message::EditPage(is_authentic, page.clone()),
        ]
    });
    let signals = signals.into_iter().chain(requests).map(|signal| Message::Signal(stream, signal));
    let observation = Message::Observation(Observation::Timestamp(Some(base_timestamp)));
    (route, media.chain(signals).chain([observation]).collect())
}

fn run_steps(steps: Vec<Step>) {
    let mut network = Network::new(HOST_COUNT);
    let (route, templates) = start_stream(&mut network);
    network.verifies_timestamps = false;
    for step in steps {
        match step {
            Step::Message { receiver, from_successor, age_ms, message } => {
                let Some(body) =
                    message.encode_message(&templates, |it| encode_message(&route, it))
                else {
                    continue;
                };
                let receiver = usize::from(receiver) % HOST_COUNT;
                let message = InboundMessage {
                    peer: network
                        .get_host_id((receiver + 2 - usize::from(from_successor)) % HOST_COUNT),
                    body: body.into(),
                    retransmitted: false,
                    origin_time: MonotonicTime(network.now.0 - i64::from(age_ms) * 1000),
                    sent_at: network.now,
                };
                network.hosts[receiver].core.inject_peer_message(network.now, &message);
            }
            Step::Publish => network.publish_frames(1),
            Step::Advance { milliseconds } => network.advance_time(milliseconds.into()),
        }
    }
    network.advance_time(100);
    for host in &network.hosts {
        let is_forged = |payload: &[u8]| payload.contains(&FORGED_BYTE);
        assert!(
            !host.frames.iter().any(|it| is_forged(&it.payload)),
            "a forged frame was delivered"
        );
        let frames = host.frames.iter().map(|frame| &frame.metadata);
        let camera_frames = frames.filter(|metadata| &*metadata.track == "h0/camera");
        let positions = camera_frames.map(|metadata| (metadata.incarnation, metadata.sequence));
        assert!(
            positions.is_sorted_by(|earlier, later| earlier < later),
            "frames are out of order"
        );
    }
}

fn build_seeds() -> Vec<Vec<u8>> {
    let (route, templates) = start_stream(&mut Network::new(HOST_COUNT));
    let mut seeds = Vec::new();
    for (receiver, from_successor) in [(0, false), (1, false), (1, true), (2, false)] {
        for message in MessageInput::list_valid_inputs(&templates, |it| encode_message(&route, it))
        {
            let step = Step::Message { receiver, from_successor, age_ms: 0, message };
            seeds.push(encode_steps(&[step, Step::Publish]));
        }
        // The segment, a forged frame, and then the true one with its edits from the same peer.
        let steps = [0, 4, 1, 2].map(|index| {
            let message = MessageInput::Template { index, replacements: Vec::new() };
            Step::Message { receiver, from_successor, age_ms: 0, message }
        });
        seeds.push(encode_steps(&steps));
    }
    seeds
}

libfuzzer_sys::fuzz_target!(init: write_seeds(build_seeds()), |input: &[u8]| {
    run_steps(decode_steps(input))
});
