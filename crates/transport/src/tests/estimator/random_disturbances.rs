//! After any series of disturbances, the estimate returns to the capacity within a bound.

use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::no_limit::create_unlimited_network;
use super::publisher::Publisher;
use super::*;
use crate::tests::network::Downlink;

const MAX_RECOVERY_MS: i64 = 20_000;
const BROADCAST_BPS: u64 = 6_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum UplinkKind {
    Wired,
    WiredWithBroadcast,
    /// Has jitter, a broadcast, and a stall in each second.
    Wifi,
    /// One receiver always loses a fifth of its packets.
    WiredWithLossyPeer,
}

#[derive(Clone, Copy, Debug)]
enum Disturbance {
    Dip,
    Loss,
    ReceiverLoss,
    Upload,
    LanTransfer,
    SenderStalls,
    ReceiverStalls,
    StallsOfAllHosts,
}

const PROCESS_STALLS: [Disturbance; 3] =
    [Disturbance::SenderStalls, Disturbance::ReceiverStalls, Disturbance::StallsOfAllHosts];

fn create_lossy_downlink(loss_probability: f64) -> Downlink {
    Downlink { capacity_bps: u64::MAX / 2, loss_probability, ..Downlink::default() }
}

/// Returns a settled publisher, and the estimate that its tracks need.
fn create_publisher(kind: UplinkKind, rng: &mut ChaCha8Rng) -> (Publisher, u64) {
    use UplinkKind::*;
    let free_bps = rng.random_range(5_000_000..20_000_000);
    let broadcast_bps = if matches!(kind, WiredWithBroadcast | Wifi) { BROADCAST_BPS } else { 0 };
    let mut network =
        create_unlimited_network(rng.random_range(3..=6), rng.random(), free_bps + broadcast_bps);
    network.nodes[0].router_queue_us = rng.random_range(50_000..1_000_000);
    let (mut required_bps, mut stall_us) = (free_bps * 8 / 10, 0);
    if kind == UplinkKind::Wifi {
        (network.jitter_us, network.has_uniform_jitter, network.keeps_order) =
            (10_000.0, true, true);
        network.nodes[0].router_queue_us += 300_000;
        (required_bps, stall_us) = (free_bps * 4 / 10, rng.random_range(50_000..200_000));
    }
    if kind == WiredWithLossyPeer {
        network.nodes[2].downlink = Some(create_lossy_downlink(0.2));
    }
    let track_count = rng.random_range(2..=6);
    let mut publisher = Publisher {
        output_percent: *[25, 100].choose(rng).unwrap(),
        broadcast_bps,
        stall_us,
        ..Publisher::new(network, track_count, required_bps * 9 / 10 / track_count)
    };
    publisher.run_for(4000);
    (publisher, required_bps)
}

/// `severity` is between 0 and 1. Calls `observe` after each millisecond.
fn run_disturbance(
    publisher: &mut Publisher,
    (disturbance, severity): (Disturbance, f64),
    rng: &mut ChaCha8Rng,
    mut observe: impl FnMut(&Network),
) {
    let (capacity_bps, broadcast_bps) =
        (publisher.network.nodes[0].capacity_bps, publisher.broadcast_bps);
    let taken_bps = ((capacity_bps - broadcast_bps) as f64 * severity) as u64;
    let (network, mut stalled_nodes) = (&mut publisher.network, 0..0);
    match disturbance {
        Disturbance::Dip => network.nodes[0].capacity_bps -= taken_bps,
        Disturbance::Loss => network.loss_probability = severity * 0.7,
        Disturbance::ReceiverLoss => {
            network.nodes[1].downlink = Some(create_lossy_downlink(severity))
        }
        Disturbance::Upload => publisher.broadcast_bps += taken_bps,
        Disturbance::LanTransfer => publisher.lan_bps = 5 * taken_bps,
        Disturbance::SenderStalls => stalled_nodes = 0..1,
        Disturbance::ReceiverStalls => stalled_nodes = 1..network.nodes.len(),
        Disturbance::StallsOfAllHosts => stalled_nodes = 0..network.nodes.len(),
    }
    // The mean stall lasts up to 400 ms, and the mean time between two 150 ms.
    let resume_probability = 1.0 / (400.0 * severity);
    for _ in 0..rng.random_range(500..6000) {
        for node in &mut publisher.network.nodes[stalled_nodes.clone()] {
            node.paused ^= rng.random_bool(if node.paused { resume_probability } else { 0.0067 });
        }
        publisher.run_millisecond();
        observe(&publisher.network);
    }
    let network = &mut publisher.network;
    network.nodes.iter_mut().for_each(|node| node.paused = false);
    network.nodes[1].downlink = None;
    (network.nodes[0].capacity_bps, network.loss_probability) = (capacity_bps, 0.001);
    (publisher.broadcast_bps, publisher.lan_bps) = (broadcast_bps, 0);
}

#[test]
fn estimate_returns_within_20_s_after_random_disturbances() {
    use Disturbance::*;
    use UplinkKind::*;
    let kinds = [Wired, WiredWithBroadcast, Wifi, WiredWithLossyPeer];
    assert_failure_rates(&kinds, 8, |&kind, seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut publisher, required_bps) = create_publisher(kind, rng);
        let disturbances =
            [&[Dip, Dip, Dip, Loss, ReceiverLoss, Upload, LanTransfer][..], &PROCESS_STALLS]
                .concat();
        let mut history = Vec::new();
        for _ in 0..rng.random_range(1..=4) {
            let gap_ms = rng.random_range(0..5000);
            publisher.run_for(gap_ms);
            // Equal dips resemble a token bucket.
            let repetition = history.last().copied().filter(|_| rng.random_bool(0.5));
            let new = (*disturbances.choose(rng).unwrap(), rng.random_range(0.1..0.95));
            history.push(repetition.unwrap_or(new));
            run_disturbance(&mut publisher, history[history.len() - 1], rng, |_| {});
        }
        // The estimate may still fall for the disturbance, so it must suffice for 2 s.
        let (mut elapsed_ms, mut recovery_ms) = (0, 0);
        while elapsed_ms < recovery_ms + 2000 && recovery_ms <= MAX_RECOVERY_MS {
            publisher.run_millisecond();
            elapsed_ms += 1;
            if get_estimate(&publisher.network) < required_bps {
                recovery_ms = elapsed_ms;
            }
        }
        ensure!(recovery_ms <= MAX_RECOVERY_MS, "required_bps={required_bps} history={history:?}");
        Ok(())
    });
}

#[test]
fn process_stalls_neither_lower_the_estimate_nor_raise_it_above_the_capacity() {
    assert_failure_rates(&PROCESS_STALLS, 8, |&disturbance, seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let kind = *[UplinkKind::Wired, UplinkKind::WiredWithBroadcast].choose(rng).unwrap();
        let (mut publisher, required_bps) = create_publisher(kind, rng);
        let free_bps = publisher.network.nodes[0].capacity_bps - publisher.broadcast_bps;
        let initial_bps = get_estimate(&publisher.network);
        let (mut min_bps, mut max_bps) = (initial_bps, initial_bps);
        for _ in 0..4 {
            let severity = rng.random_range(0.1..1.0);
            run_disturbance(&mut publisher, (disturbance, severity), rng, |network| {
                let estimate_bps = network.nodes[0].endpoint.confirmed_uplink_estimate_bps();
                (min_bps, max_bps) = (min_bps.min(estimate_bps), max_bps.max(estimate_bps));
            });
        }
        ensure!(
            min_bps >= required_bps.min(initial_bps * 9 / 10)
                && max_bps <= initial_bps.max(free_bps * 11 / 10),
            "free_bps={free_bps} initial_bps={initial_bps} min_bps={min_bps} max_bps={max_bps}"
        );
        Ok(())
    });
}
