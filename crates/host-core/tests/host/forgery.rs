//! Host 1 is modified and supplies host 3, whose backup is host 2 and whose child is host 4.

use bytes::Bytes;
use trackmesh_host_core::message::*;
use trackmesh_protocol::control::SessionUpdate;
use trackmesh_protocol::edit::{EditOperation, Verdict};
use trackmesh_protocol::ids::Incarnation;

use crate::edits::build_edit;
use crate::modified_relay::ModifiedRelay;
use crate::network::{Network, get_key};

const ROUTE: [(usize, u8, Option<u8>); 4] =
    [(1, 0, None), (2, 0, None), (3, 1, Some(2)), (4, 3, Some(2))];

fn start_network() -> (Network, ModifiedRelay) {
    let mut network = Network::new(5);
    let mut relay = ModifiedRelay::start(&mut network, 1, 3);
    network.set_route(&ROUTE);
    relay.publish_frames(&mut network, 10);
    relay.advance_time(&mut network, 100);
    assert_eq!(network.get_sequences(4).len(), 10);
    (network, relay)
}

/// Requires every true frame at the relay's child and grandchild, and returns the network.
fn run_alteration(alteration: impl FnMut(PeerMessage, Bytes) -> Vec<Bytes> + 'static) -> Network {
    let (mut network, mut relay) = start_network();
    relay.alteration = Box::new(alteration);
    relay.publish_frames(&mut network, 40);
    network.set_route(&ROUTE);
    relay.publish_frames(&mut network, 60);
    relay.advance_time(&mut network, 400);
    network.assert_all_delivered(&[2, 3, 4]);
    assert_eq!(network.get_counters(2).authentication_failures, 0);
    network
}

fn forge_fragments(header: FragmentHeader, payload_bytes: usize) -> Vec<Bytes> {
    let frame_header = FrameHeader {
        timestamp_offset_us: 0,
        sequence_offset: 0,
        sequence_step: 1,
        frame_type: FrameType::Keyframe,
        edit_version: 0,
    };
    let fragments = encode_fragments(header, &frame_header, &vec![0xff; payload_bytes]);
    fragments.into_iter().map(|(_, body)| body).collect()
}

#[test]
fn a_relay_that_alters_a_payload_or_a_frame_header_is_bypassed_without_a_lost_frame() {
    // The first fragment has 5 bytes before the frame header.
    for (index, offset) in [(2, 100), (0, 5)] {
        let network = run_alteration(move |decoded, body| {
            let mut body = body.to_vec();
            if matches!(decoded, PeerMessage::Fragment(header) if header.index == index) {
                body[offset] ^= 2;
            }
            vec![body.into()]
        });
        assert!(network.get_counters(3).authentication_failures >= 100);
        // Host 3 forwards only the forgeries that had begun before it detected the first.
        assert!((1..=2).contains(&network.get_counters(4).authentication_failures));
    }
}

#[test]
fn a_forged_frame_that_arrives_first_does_not_suppress_the_true_one() {
    // A complete frame, the start of a longer one, and one that names an unknown segment.
    for (payload_bytes, skipped_count, segment_step) in [(100, 0, 0), (20_000, 8, 0), (100, 0, 9)] {
        run_alteration(move |decoded, body| match decoded {
            PeerMessage::Fragment(header) if header.last => {
                let (frame, segment) = (header.frame + 2, header.segment + segment_step);
                let forged =
                    forge_fragments(FragmentHeader { frame, segment, ..header }, payload_bytes);
                vec![body, forged[skipped_count].clone()]
            }
            _ => vec![body],
        });
    }
}

#[test]
fn a_forged_frame_number_or_incarnation_does_not_end_the_stream() {
    for (frame, incarnation) in [(1 << 40, Incarnation(1)), (0, Incarnation(1000))] {
        run_alteration(move |decoded, body| match decoded {
            PeerMessage::Fragment(header) if header.frame % 20 == 0 && header.last => {
                let forged = forge_fragments(FragmentHeader { frame, incarnation, ..header }, 5000);
                vec![body, forged[0].clone()]
            }
            _ => vec![body],
        });
    }
}

#[test]
fn a_segment_that_the_publisher_has_not_signed_is_refused() {
    for is_own_track in [false, true] {
        let mut keyring = Keyring::new(get_key(1), "test", &[0; 32]);
        let network = run_alteration(move |decoded, body| {
            let PeerMessage::Segment(mut segment) = decoded else { return vec![body] };
            segment.base_timestamp.0 += 1_000_000;
            if is_own_track {
                let nodes = &mut std::sync::Arc::make_mut(&mut segment.route).nodes;
                nodes[0].host = nodes[1].host;
            }
            segment.number += 1;
            vec![encode_segment(&segment, &mut keyring), body]
        });
        assert_eq!(network.get_counters(3).authentication_failures, 1);
        let list_timestamps = |index: usize| {
            Vec::from_iter(network.hosts[index].frames.iter().map(|it| it.metadata.timestamp_us))
        };
        assert_eq!(list_timestamps(4), list_timestamps(2));
    }
}

#[test]
fn a_relay_cannot_alter_the_edits_of_a_frame() {
    let alterations: [fn(&mut EditPage); 3] = [
        |page| {
            let EditChange::Insert(edit) = &mut page.changes[0].1 else { unreachable!() };
            edit.operation = EditOperation::Blank;
        },
        |page| page.changes[0].1 = EditChange::Remove(Default::default()),
        |page| page.head.min_timestamp.0 = u64::MAX,
    ];
    for alter_page in alterations {
        let (mut network, mut relay) = start_network();
        relay.alteration = Box::new(move |decoded, body| {
            let PeerMessage::EditPage(mut page) = decoded else { return vec![body] };
            alter_page(&mut page);
            let changes = std::mem::take(&mut page.changes);
            encode_edit_pages(page, changes.into_iter()).collect()
        });
        let region = trackmesh_protocol::layout::Region { x: 0.0, y: 0.0, width: 0.5, height: 0.5 };
        let edit = build_edit(&network, 1, None, EditOperation::Mask(region));
        assert_eq!(edit.verdict, Verdict::Pending);
        network.send_update(0, SessionUpdate::EditChanged(edit));
        relay.publish_frames(&mut network, 30);
        network.assert_all_delivered(&[2, 3, 4]);
        let list_edits = |index: usize| {
            Vec::from_iter(network.hosts[index].frames.iter().map(|it| it.metadata.edits.clone()))
        };
        assert!(!list_edits(2).last().unwrap().is_empty());
        assert_eq!([list_edits(3), list_edits(4)], [list_edits(2), list_edits(2)]);
    }
}
