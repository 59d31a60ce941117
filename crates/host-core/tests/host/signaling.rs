//! The size and number of segments and edit pages.

use std::cell::Cell;
use std::rc::Rc;

use bytes::Bytes;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha20Rng;
use trackmesh_host_core::message::*;
use trackmesh_protocol::edit::{AppliedEdit, EditOperation};
use trackmesh_protocol::ids::{EditId, Incarnation, TrackId};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::route::estimate_wire_bitrate_bps;
use trackmesh_protocol::time::SessionTimestamp;

use crate::modified_relay::ModifiedRelay;
use crate::network::Network;
use crate::voices::{publish_audio, set_route, start_voice};

const CHAIN: [(usize, u8, Option<u8>); 2] = [(1, 0, None), (2, 1, None)];
/// A datagram with an audio frame is shorter, and a segment with a new key for 20 hosts is longer.
const MIN_SEGMENT_DATAGRAM_BYTES: usize = 320;

/// Returns a tree of `host_count - 2` random subscribers, of which `child_count` relay.
fn build_random_tree(
    random: &mut ChaCha20Rng,
    host_count: usize,
    child_count: u8,
) -> Vec<(usize, u8, Option<u8>)> {
    let mut hosts = Vec::from_iter(1..host_count);
    hosts[child_count.into()..].shuffle(random);
    hosts.pop();
    let nodes = hosts.into_iter().zip(0..).map(|(host, index)| match index < child_count {
        true => (host, 0, None),
        false => (host, 1 + index % child_count, Some(0)),
    });
    nodes.collect()
}

#[test]
fn segments_take_a_bounded_share_of_the_uplink_at_any_rate_of_plans() {
    const FRAME_COUNT: usize = 150;
    for seed in 0..3 {
        let random = &mut ChaCha20Rng::seed_from_u64(seed);
        let (host_count, child_count) = (random.random_range(22..30), random.random_range(2..6));
        let uplink_bps = random.random_range(5_000_000..20_000_000);
        let all_hosts = Vec::from_iter((1..host_count).map(|host| (host, 0, None)));
        let mut network = start_voice(uplink_bps, &all_hosts);
        set_route(&mut network, &build_random_tree(random, host_count, child_count));
        publish_audio(&mut network, 25, false);
        let segment_bytes = Rc::new(Cell::new(0));
        let counter = segment_bytes.clone();
        network.drop_rule = Box::new(move |source, _, length| {
            if source == 0 && length >= MIN_SEGMENT_DATAGRAM_BYTES {
                counter.set(counter.get() + length as u64);
            }
            false
        });
        for _ in 0..FRAME_COUNT {
            set_route(&mut network, &build_random_tree(random, host_count, child_count));
            publish_audio(&mut network, 1, false);
        }

        // Each route also goes to the host that it removes.
        let copy_count = u64::from(child_count) + 1;
        let route_bps = copy_count * estimate_wire_bitrate_bps(TrackKind::Audio, 64_000) / 2;
        // The initial burst, headers and audio in the same datagrams add up to 60%.
        let max_bps = (route_bps + uplink_bps * 3 / 100) * 16 / 10;
        let segment_bps = segment_bytes.get() * 8 * 50 / FRAME_COUNT as u64;
        assert!(
            (route_bps / 2..max_bps).contains(&segment_bps),
            "seed={seed}, segment_bps={segment_bps}, max_bps={max_bps}"
        );
        assert_eq!(network.get_sequences(1).len() as u64, network.published_count - 1);
    }
}

/// Host 1 is the only source of host 2, and sends it what `alter_delta` makes of each segment's delta.
fn run_delta_alteration(
    mut alter_delta: impl FnMut(SegmentDelta) -> Vec<SegmentDelta> + 'static,
) -> Network {
    let mut network = Network::new(3);
    let mut relay = ModifiedRelay::start(&mut network, 1, 2);
    network.drop_rule = Box::new(|source, destination, _| source + destination == 2);
    network.set_route(&CHAIN);
    relay.publish_frames(&mut network, 10);
    let mut base: Bytes = relay.find_segment(0).clone();
    relay.alteration = Box::new(move |decoded, body| {
        let PeerMessage::Segment(segment) = decoded else { return vec![body] };
        let delta = SegmentDelta::compress_message(&segment, &body, &base).unwrap();
        base = body;
        let signals = alter_delta(delta).into_iter().map(Signal::SegmentDelta);
        signals.map(|signal| encode_signal(segment.route.stream, &signal)).collect()
    });
    for _ in 0..3 {
        network.set_route(&CHAIN);
        relay.publish_frames(&mut network, 1);
    }
    relay.publish_frames(&mut network, 10);
    relay.advance_time(&mut network, 100);
    network.assert_all_delivered(&[2]);
    network
}

#[test]
fn deltas_that_arrive_in_reverse_order_need_no_request() {
    let mut deltas = Vec::new();
    run_delta_alteration(move |delta| {
        deltas.insert(0, delta);
        if deltas.len() == 3 { deltas.clone() } else { Vec::new() }
    });
}

#[test]
fn an_altered_delta_is_refused_and_does_not_suppress_the_true_one() {
    let network = run_delta_alteration(|delta| {
        let alter_byte = |index: usize| {
            let mut altered = delta.clone();
            altered.block[index] ^= 1;
            altered
        };
        let mut deltas = Vec::from_iter((0..delta.block.len()).map(alter_byte));
        deltas.extend([SegmentDelta { message_bytes: 1, ..delta.clone() }, delta]);
        deltas
    });
    assert!(network.get_counters(2).authentication_failures >= 3 * 64);
}

/// A new subscriber delivers no frame before it has the whole log, over what uplink is spare.
#[test]
fn a_series_of_similar_edits_takes_ten_bytes_for_each() {
    const EDIT_COUNT: u64 = 2000;
    let changes = Vec::from_iter((1..=EDIT_COUNT).map(|index| {
        let edit = AppliedEdit {
            id: EditId(1 << 40 | index),
            target_timestamp_us: SessionTimestamp(1_800_000_000_000_000 + index * 20_000),
            operation: EditOperation::Gain { gain_db: -0.1 },
        };
        (index, EditChange::Insert(edit))
    }));
    let head = LogHead { version: EDIT_COUNT, ..LogHead::default() };
    let (track, incarnation) = (TrackId(1), Incarnation(1));
    let page = EditPage { track, incarnation, head, base_version: 0, changes: Vec::new() };
    let messages = Vec::from_iter(encode_edit_pages(page, changes.iter().copied()));
    let byte_count: usize = messages.iter().map(Bytes::len).sum();
    assert!(byte_count as u64 <= 10 * EDIT_COUNT, "byte_count={byte_count}");
    let decoded_changes = messages.iter().flat_map(|message| match decode_message(message) {
        Some(PeerMessage::EditPage(page)) => page.changes,
        other => panic!("expected an edit page, got {other:?}"),
    });
    assert_eq!(Vec::from_iter(decoded_changes), changes);
}
