use std::time::Duration;

use trackmesh_protocol::ids::HostId;

use super::network::{LIMIT_BPS, Network};
use super::workload::submit_media;
use crate::{MAX_DATAGRAM_BYTES, MAX_MEDIA_MESSAGE_BYTES, MessageClass, OutboundMessage};

/// Returns the most IP bits that node 0 sent in any window of `window_us`.
fn measure_peak_bits(network: &Network, window_us: i64) -> u64 {
    let mut totals = vec![(i64::MIN, 0)];
    let sent = network
        .capture
        .iter()
        .flatten()
        .filter(|datagram| datagram.source == network.nodes[0].address);
    let window_bits = sent.map(|datagram| {
        let total = totals[totals.len() - 1].1 + 8 * (datagram.payload.len() as u64 + 28);
        totals.push((datagram.sent_at_us, total));
        total
            - totals
                [totals.partition_point(|&(time, _)| time < datagram.sent_at_us - window_us) - 1]
                .1
    });
    window_bits.max().unwrap()
}

#[test]
fn saturated_uplink_stays_between_98_and_100_percent_of_the_limit() {
    for (limit_bps, step_us) in
        [(2_000_000, 2000), (25_000_000, 100), (25_000_000, 2000), (100_000_000, 1000)]
    {
        let mut network = Network::new(3);
        (network.step_us, network.capture) = (step_us, Some(Vec::new()));
        network.nodes[0].config.uplink_limit_bps = Some(limit_bps);
        network.nodes[0].capacity_bps = limit_bps;
        network.restart_node(0);
        for _ in 0..200 {
            for index in 0..limit_bps as u32 / 600_000 {
                network.send_message(0, 1 + index % 2, MessageClass::Video, vec![0; 1100]);
            }
            network.advance_ms(10);
        }
        let peak_bits = measure_peak_bits(&network, 1_000_000);
        println!("limit_bps={limit_bps} step_us={step_us} peak_bits={peak_bits}");
        assert!((limit_bps * 98 / 100..=limit_bps).contains(&peak_bits));
        assert!(measure_peak_bits(&network, 0) <= (limit_bps / 250).max(16_000));
    }
}

/// Offers `offered_bps` of payload for 4 s to node 0, which runs every `wake_interval_ms`. Returns
/// the network and the delivered share.
fn run_late_sender(wake_interval_ms: u64, offered_bps: u64) -> (Network, f64) {
    let mut network = Network::create_connected(5);
    network.capture = Some(Vec::new());
    let mut sent_count = 0;
    for elapsed_ms in 0..4000 {
        network.nodes[0].paused = elapsed_ms % wake_interval_ms != 0;
        while !network.nodes[0].paused && sent_count * 1200 * 8000 < offered_bps * elapsed_ms {
            network.send_message(0, 1 + sent_count as u32 % 4, MessageClass::Video, vec![0; 1200]);
            sent_count += 1;
        }
        network.advance_ms(1);
    }
    network.nodes[0].paused = false;
    network.advance_ms(500);
    let delivered_count: usize = network.nodes.iter().map(|node| node.messages.len()).sum();
    (network, delivered_count as f64 / sent_count as f64)
}

#[test]
fn late_wake_ups_lose_no_capacity() {
    for wake_interval_ms in [2, 10, 16, 28] {
        let (network, delivered_share) = run_late_sender(wake_interval_ms, 22_000_000);
        println!("wake_interval_ms={wake_interval_ms} delivered_share={delivered_share:.3}");
        assert_eq!(delivered_share, 1.0);
        assert_eq!(network.get_counters(0).uplink_estimate_decreases, 0);
    }
}

#[test]
fn late_wake_ups_exceed_neither_the_limit_nor_a_burst_of_30_ms() {
    for wake_interval_ms in [10, 16, 23, 28, 200] {
        let (network, _) = run_late_sender(wake_interval_ms, 2 * LIMIT_BPS);
        assert!(measure_peak_bits(&network, 1_000_000) <= LIMIT_BPS);
        assert!(measure_peak_bits(&network, 0) <= LIMIT_BPS * 30 / 1000);
    }
}

#[test]
fn forward_clock_jumps_do_not_exceed_the_limit() {
    for (jump_ms, jump_count) in [(5, 1), (20, 1), (100, 1), (350, 1), (5000, 1), (30, 3), (90, 3)]
    {
        let mut network = Network::create_connected(3);
        network.capture = Some(Vec::new());
        for elapsed_ms in 0..2400 {
            if [1200, 1400, 1700][..jump_count].contains(&elapsed_ms) {
                network.nodes[0].clock_offset_us += jump_ms * 1000;
            }
            for index in 0..4 {
                network.send_message(0, 1 + index % 2, MessageClass::Video, vec![0; 1200]);
            }
            network.advance_ms(1);
        }
        let peak_bits = measure_peak_bits(&network, 1_000_000);
        let expected_bits = LIMIT_BPS * 98 / 100..=LIMIT_BPS;
        assert!(expected_bits.contains(&peak_bits), "jump_ms={jump_ms} peak_bits={peak_bits}");
    }
}

#[test]
fn order_is_by_class_then_origin_time_across_peers() {
    let mut network = Network::create_connected(5);
    let now = network.get_local_time(0);
    let endpoint = &mut network.nodes[0].endpoint;
    let submissions = [
        (MessageClass::Video, 10),
        (MessageClass::Video, 50),
        (MessageClass::Audio, 5),
        (MessageClass::Control, 0),
    ];
    for (peer, (class, age_ms)) in (1..).zip(submissions) {
        let (origin_time, expires_at) =
            (now - Duration::from_millis(age_ms), now + Duration::from_secs(1));
        let message = OutboundMessage {
            class,
            origin_time,
            expires_at,
            send_by: origin_time,
            retransmitted: false,
            reports_sending: false,
            body: vec![0; 500].into(),
        };
        endpoint.send_message(now, HostId(peer), message);
    }
    let destinations: Vec<_> = std::iter::from_fn(|| endpoint.poll_transmit(now, &mut Vec::new()))
        .map(|transmit| transmit.destination)
        .collect();
    assert_eq!(destinations, [4, 3, 2, 1].map(|index| network.nodes[index].address));
}

#[test]
fn frame_for_one_peer_is_one_segmented_transmit() {
    let mut network = Network::create_connected(3);
    for length in [MAX_MEDIA_MESSAGE_BYTES, MAX_MEDIA_MESSAGE_BYTES, 100] {
        for peer in [1, 2] {
            network.send_message(0, peer, MessageClass::Video, vec![0; length]);
        }
    }
    let now = network.get_local_time(0);
    let transmit = network.nodes[0].endpoint.poll_transmit(now, &mut Vec::new()).unwrap();
    assert_eq!(transmit.segment_size, MAX_DATAGRAM_BYTES);
    assert_eq!(transmit.range.len().div_ceil(MAX_DATAGRAM_BYTES), 3);
}

#[test]
fn overload_drops_messages_instead_of_delivering_them_late() {
    let mut network = Network::create_connected(2);
    for _ in 0..5000 {
        network.send_message(0, 1, MessageClass::Video, vec![0; 1200]);
    }
    assert!((990..=1010).contains(&network.nodes[0].endpoint.queue_delay().as_millis()));
    let start_us = network.now_us;
    network.advance_ms(1500);
    let (counters, messages) = (network.get_counters(0), &network.nodes[1].messages);
    assert_eq!(
        messages.len() as u64 + counters.expired_messages + counters.rejected_messages,
        5000
    );
    assert!((395_000..=406_000).contains(&(messages.last().unwrap().0 - start_us)));
    assert_eq!(network.nodes[0].endpoint.queue_delay(), Duration::ZERO);
}

#[test]
fn reference_load_adds_at_most_ten_percent_of_wire_bytes() {
    let mut network = Network::create_connected(40);
    let sum_counter = |network: &Network, select: fn(crate::TransportCounters) -> u64| {
        (0..40).map(|index| select(network.get_counters(index))).sum::<u64>()
    };
    let initial_bytes = sum_counter(&network, |counters| counters.sent_ip_bytes);
    let mut payload_bytes = 0;
    for _ in 0..3000 {
        for index in 0..40 {
            payload_bytes += submit_media(&mut network, index);
            network.nodes[index].messages.clear();
        }
        network.advance_ms(1);
    }
    let wire_bytes = sum_counter(&network, |counters| counters.sent_ip_bytes) - initial_bytes;
    let wire_ratio = wire_bytes as f64 / payload_bytes as f64;
    println!("wire_ratio={wire_ratio:.4}");
    assert!((1.0..=1.10).contains(&wire_ratio));
    assert_eq!(
        sum_counter(&network, |counters| counters.suspicions + counters.expired_messages),
        0
    );
}

#[test]
fn new_video_overtakes_deferred_video() {
    let mut network = Network::create_connected(2);
    for _ in 0..300 {
        network.send_message(0, 1, MessageClass::Video, vec![0; 1100]);
    }
    network.nodes[0].endpoint.defer_video_to_peer(HostId(1), |_| true);
    network.send_message(0, 1, MessageClass::Video, vec![1; 1100]);
    network.advance_ms(300);
    let messages = &network.nodes[1].messages;
    let index = messages.iter().position(|(_, message)| message.body[0] == 1).unwrap();
    assert!(index < 30, "index={index}");
    assert_eq!(messages.len(), 301);
}

#[test]
fn best_effort_messages_wait_for_the_planned_messages_of_all_links() {
    let mut network = Network::create_connected(3);
    for _ in 0..100 {
        network.send_message(0, 1, MessageClass::BestEffort, vec![0; 100]);
        network.send_message(0, 1, MessageClass::Audio, vec![1; 700]);
        network.send_message(0, 2, MessageClass::Video, vec![2; 1100]);
    }
    network.advance_ms(300);
    let list_arrivals = |index: usize, byte: u8| {
        let messages = network.nodes[index].messages.iter();
        Vec::from_iter(messages.filter(|(_, it)| it.body[0] == byte).map(|(time, _)| *time))
    };
    let (best_effort, video) = (list_arrivals(1, 0), list_arrivals(2, 2));
    assert_eq!((best_effort.len(), video.len()), (100, 100));
    assert!(best_effort[0] >= video[99]);
}
