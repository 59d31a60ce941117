use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use crate::network::Network;

/// Host 0 supplies host 1, which supplies host 2.
fn start_chain(link_delay_ms: u64) -> Network {
    let mut network = Network::with_links(3, 25_000_000, Duration::from_millis(link_delay_ms));
    network.set_route(&[(1, 0, None), (2, 1, None)]);
    network.publish_frames(10);
    network
}

/// Publishes a keyframe and drops the media datagrams `lost` of the first hop. Returns the
/// keyframe's delay at host 2 in ms.
fn measure_keyframe_delay(network: &mut Network, payload_bytes: usize, lost: Range<u32>) -> u32 {
    let next_index = Cell::new(0);
    network.drop_rule = Box::new(move |source, _, length| {
        source == 0 && length > 200 && lost.contains(&next_index.replace(next_index.get() + 1))
    });
    let payload = Vec::from_iter((0..payload_bytes).map(|index| (index % 251) as u8));
    network.publish_frame(None, true, &payload).unwrap();
    network.advance_time(33);
    network.publish_frames(40);
    let keyframe =
        network.hosts[2].frames.drain(..).rfind(|frame| frame.metadata.keyframe).unwrap();
    assert!(keyframe.payload == payload, "payload_bytes={payload_bytes}");
    keyframe.metadata.delay_us / 1000
}

/// A retransmission would add 140 ms to the 140 ms of both hops.
#[test]
fn a_burst_anywhere_in_a_keyframe_costs_no_round_trip() {
    let mut network = start_chain(70);
    for (payload_bytes, fragment_count) in [(23_000, 20), (42_000, 36)] {
        for first in 0..fragment_count {
            let delay_ms = measure_keyframe_delay(&mut network, payload_bytes, first..first + 8);
            assert!(
                delay_ms < 180,
                "payload_bytes={payload_bytes} first={first}: delay_ms={delay_ms}"
            );
        }
    }
}

#[test]
fn a_longer_burst_is_retransmitted() {
    let delay_ms = measure_keyframe_delay(&mut start_chain(70), 42_000, 5..17);
    assert!((280..330).contains(&delay_ms), "delay_ms={delay_ms}");
}

/// On a lossless link, the repeated last fragment is the only duplicate.
#[test]
fn parity_is_sent_only_on_long_links_and_after_a_much_smaller_frame() {
    for (link_delay_ms, expected_count) in [(20, 0), (70, 1)] {
        let mut network = start_chain(link_delay_ms);
        for _ in 0..3 {
            network.publish_frame(None, true, &[0; 42_000]).unwrap();
            network.advance_time(33);
        }
        network.advance_time(400);
        assert_eq!(network.get_counters(1).duplicate_fragments, expected_count);
    }
}

/// The two hops take 100 ms, and so does each retransmission.
#[test]
fn a_delta_frame_that_is_already_late_costs_no_second_round_trip() {
    let mut network = start_chain(50);
    network.advance_time(100);
    let has_lost = [Cell::new(false), Cell::new(false)];
    let relayed_count = Cell::new(0);
    // The fifth fragment that host 1 relays is the one that it received late.
    network.drop_rule = Box::new(move |source, _, length| {
        length > 200
            && (source == 0 || relayed_count.replace(relayed_count.get() + 1) == 4)
            && !has_lost[source].replace(true)
    });
    network.publish_frames(1);
    network.assert_all_delivered(&[2]);
    let delay_ms = network.hosts[2].frames[10].metadata.delay_us / 1000;
    assert!((195..220).contains(&delay_ms), "delay_ms={delay_ms}");
}
