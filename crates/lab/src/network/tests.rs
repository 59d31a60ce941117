use super::*;

fn create_uplink(jitter_us: i64, loss: f64) -> Uplink {
    let link = AccessLink {
        site: 0,
        uplink_bps: 8_000_000,
        downlink_bps: None,
        queue_us: 100_000,
        mtu: 1500,
        jitter_us,
        loss,
        loss_burst_length: 3.0,
        duplication: 0.0,
        reordering: 0.0,
        stall_share: 0.0,
    };
    let config = NetworkConfig {
        access_links: vec![link; 3],
        site_delays_us: vec![vec![7000]],
        ..Default::default()
    };
    Uplink::new(Arc::new(config), 0, 1)
}

#[test]
fn cap_serializes_then_drops_and_counts_all_bytes() {
    let mut uplink = create_uplink(0, 0.0);
    let arrivals: Vec<_> = (0..200).flat_map(|_| uplink.send_datagram(0, 1, 972)).collect();
    assert_eq!(arrivals, (8000..=108_000).step_by(1000).collect::<Vec<_>>());
    assert_eq!(uplink.counters().sent_ip_bytes, 200_000);
    assert!(uplink.send_datagram(1_000_000, 1, 1473).is_empty(), "length exceeds the MTU");
}

#[test]
fn loss_is_bursty_and_jitter_keeps_order() {
    let mut uplink = create_uplink(2000, 0.1);
    let results: Vec<_> =
        (0..100_000).map(|index| uplink.send_datagram(index * 500, 1, 100)).collect();
    assert!(results.iter().flatten().is_sorted());
    let loss_count = results.iter().filter(|arrivals| arrivals.is_empty()).count();
    let burst_count = results.windows(2).filter(|pair| pair[0].len() > pair[1].len()).count();
    assert!((9000..11_000).contains(&loss_count), "loss_count={loss_count}");
    assert!((3000..3700).contains(&burst_count), "burst_count={burst_count}");
}

#[test]
fn faults_drop_only_their_datagrams() {
    for (kind, host, peer, expected) in [
        (FaultKind::Cut, 1, Some(0), [0, 0, 1]),
        (FaultKind::CutOutbound, 1, None, [1, 1, 1]),
        (FaultKind::CutInbound, 2, None, [1, 1, 0]),
        (FaultKind::DropMedia, 0, None, [1, 0, 1]),
    ] {
        let mut uplink = create_uplink(0, 0.0);
        let count_arrivals = |uplink: &mut Uplink| {
            [(1, 50), (1, 1200), (2, 50)]
                .map(|(destination, length)| uplink.send_datagram(0, destination, length).len())
        };
        let target = FaultTarget::Host { host, peer };
        uplink.start_fault(&ActiveFault { index: 0, kind, target, description: String::new() });
        assert_eq!(count_arrivals(&mut uplink), expected, "kind={kind}");
        uplink.end_fault(0);
        assert_eq!(count_arrivals(&mut uplink), [1, 1, 1], "kind={kind}");
    }
}
