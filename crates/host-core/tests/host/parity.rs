use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use crate::network::Network;
use crate::traffic::MediaLog;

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

#[test]
fn only_a_keyframe_after_a_much_smaller_frame_on_a_long_link_costs_extra_bytes() {
    let measure_keyframe_bytes = |link_delay_ms| {
        let mut network = start_chain(link_delay_ms);
        let media = MediaLog::start(&mut network);
        [(); 3].map(|()| {
            media.clear();
            network.publish_frame(None, true, &[0; 42_000]).unwrap();
            network.advance_time(33);
            media.count_received_bytes(1)
        })
    };
    let [short, long] = [20, 70].map(measure_keyframe_bytes);
    let has_extra_bytes = [short, long].map(|counts| counts.map(|count| count > 44_500));
    assert_eq!(has_extra_bytes, [[false; 3], [true, false, false]], "{short:?} {long:?}");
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
