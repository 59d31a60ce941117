use rand::RngExt;
use rand_distr::Exp1;

use super::*;
use crate::network::IP_HEADER_BYTES;
use crate::random::derive_random;
use crate::scenario::{Overrides, Scenario};

const DATAGRAM_BYTES: usize = 1200;

/// Runs a 6 Mbps broadcast for 24 s on the reference uplink, beside Poisson traffic of
/// `traffic_mbps` from 4 s to 20 s. Returns the bytes of the flow and its reference by sample.
fn run_broadcast(settings: &str, traffic_mbps: f64) -> [Vec<u64>; 2] {
    let scenario = Scenario::parse_toml("test", settings).unwrap();
    let network = scenario.expand(1, &Overrides::default()).unwrap().network;
    let mut uplink = Uplink::new(network.into(), 0, 1);
    uplink.start_broadcast(0, 6_000_000);
    let (mut random, mut time_us) = (derive_random(1, "traffic", 0), 4e6);
    while time_us < 20e6 {
        uplink.send_datagram(time_us as i64, 1, DATAGRAM_BYTES);
        let mean_interval_us = (DATAGRAM_BYTES + IP_HEADER_BYTES) as f64 * 8.0 / traffic_mbps;
        time_us += random.sample::<f64, _>(Exp1) * mean_interval_us;
    }
    let records = uplink.take_broadcast_records(24_000_000);
    let samples = records.into_iter().map(|record| match record.event {
        Event::BroadcastDelivered { bytes, reference_bytes, .. } => (bytes, reference_bytes),
        event => panic!("unexpected event={event:?}"),
    });
    <(Vec<_>, Vec<_>)>::from_iter(samples).into()
}

fn compute_mbps(samples: &[u64]) -> f64 {
    samples.iter().sum::<u64>() as f64 * 8.0 / (samples.len() as f64 * SAMPLE_INTERVAL_US as f64)
}

#[test]
fn a_broadcast_that_fits_delivers_its_bitrate_despite_loss_of_datagrams() {
    let [samples, _] = run_broadcast("host_defaults.loss = 0.1", 15.0);
    assert_eq!(samples.len(), 240);
    for rate_mbps in samples[10..].windows(20).map(compute_mbps) {
        assert!((5.95..6.05).contains(&rate_mbps), "rate_mbps={rate_mbps}");
    }
}

#[test]
fn a_broadcast_yields_to_excess_traffic_as_linux_does_and_then_catches_up() {
    // The rates of Linux behind a tbf queue; see `journal/real-show.md`.
    for (traffic_mbps, expected_mbps) in [(20.0, 4.85), (22.0, 3.1), (24.0, 1.53)] {
        let [samples, reference] = run_broadcast("", traffic_mbps);
        let rate_mbps = compute_mbps(&samples[40..200]);
        assert!((rate_mbps - expected_mbps).abs() < 0.3, "{rate_mbps} beside {traffic_mbps} Mbps");
        assert!(compute_mbps(&samples[205..215]) > 8.0);
        assert!((compute_mbps(&reference[40..200]) - 6.0).abs() < 0.01);
    }
}

#[test]
fn the_reference_flow_meets_the_same_stalls() {
    let [samples, reference] = run_broadcast("host_defaults.uplink_stall_share = 0.1", 1e-6);
    assert!(samples[10..].contains(&0), "no stall covers a sample");
    assert_eq!(samples[..40], reference[..40]);
    assert_eq!(samples[50..], reference[50..]);
}
