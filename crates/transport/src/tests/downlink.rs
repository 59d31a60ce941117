//! The downlink estimate of a host whose peers send video through a bottleneck, and what it sheds.

mod random_disturbances;

use anyhow::{Result, ensure};
use rand::RngExt;
use trackmesh_test_support::{assert_failure_rates, assert_no_seed_fails};

use super::network::{Downlink, Network};
use crate::{MAX_MEDIA_MESSAGE_BYTES, MessageClass};

const TRACK_BPS: u64 = 1_680_000;
const TRACK_COUNT: usize = 10;
const FAST_BPS: u64 = 100_000_000;

/// Node 0 receives video tracks from the other nodes, shed as the planner would.
struct Session {
    network: Network,
    /// Whether node 1 sends all tracks, and is the only peer of node 0.
    has_sole_link: bool,
}

impl Session {
    fn new(seed: u64, capacity_bps: u64, queue_us: i64) -> Self {
        let mut network = Network::create_connected(1 + TRACK_COUNT);
        network.set_seed(seed);
        network.step_us = 1000;
        for index in 1..=TRACK_COUNT {
            network.nodes[index].capacity_bps = 10 * FAST_BPS;
            network.set_fast_heartbeats(index, 0, true);
        }
        let node = &mut network.nodes[0];
        node.downlink = Some(Downlink { capacity_bps, queue_us, ..Downlink::default() });
        node.endpoint.set_downlink_demand(TRACK_COUNT as u64 * TRACK_BPS);
        node.endpoint.set_routed_downlink(TRACK_COUNT as u64 * TRACK_BPS);
        Self { network, has_sole_link: false }
    }

    fn with_sole_link(seed: u64, queue_us: i64) -> Self {
        let mut session = Self { has_sole_link: true, ..Self::new(seed, FAST_BPS, queue_us) };
        for index in 2..=TRACK_COUNT {
            session.network.cuts.extend([(0, index), (index, 0)]);
            session.network.set_fast_heartbeats(1, index as u32, true);
        }
        session
    }

    fn get_downlink(&mut self) -> &mut Downlink {
        self.network.nodes[0].downlink.as_mut().unwrap()
    }

    fn withhold_padding(&mut self) {
        self.network.nodes.iter_mut().for_each(|node| node.withholds_padding = true);
    }

    fn get_estimate_bps(&self) -> Option<u64> {
        self.network.nodes[0].endpoint.downlink_estimate_bps()
    }

    /// Returns the estimate as a percentage of the capacity, or 0 if there is none.
    fn compute_estimate_percent(&mut self) -> u64 {
        self.get_estimate_bps().unwrap_or(0) * 100 / self.get_downlink().capacity_bps
    }

    fn count_served_tracks(&self) -> usize {
        let reserve_bps = self.network.nodes[0].endpoint.downlink_reserve_bps();
        let budget_bps = (self.get_estimate_bps().unwrap_or(u64::MAX) - reserve_bps) / 10 * 9;
        (budget_bps / TRACK_BPS).min(TRACK_COUNT as u64) as usize
    }

    /// Returns the number of milliseconds in which all tracks were served.
    fn advance_ms(&mut self, duration_ms: i64) -> i64 {
        let mut unrestricted_ms = 0;
        for _ in 0..duration_ms {
            let track_count = self.count_served_tracks();
            unrestricted_ms += i64::from(track_count == TRACK_COUNT);
            let network = &mut self.network;
            for track in 0..track_count {
                let packet_count = match network.now_us / 1000 + 201 * track as i64 {
                    time_ms if time_ms % (60 * 33) == 0 => 40,
                    time_ms if time_ms % 33 == 0 => network.rng.random_range(3..=7),
                    _ => 0,
                };
                let sender = if self.has_sole_link { 1 } else { 1 + track };
                for _ in 0..if network.nodes[sender].paused { 0 } else { packet_count } {
                    let body = vec![0; MAX_MEDIA_MESSAGE_BYTES];
                    network.send_message(sender, 0, MessageClass::Video, body);
                }
            }
            network.advance_ms(1);
            network.nodes[0].messages.clear();
        }
        unrestricted_ms
    }
}

/// The capacity and the queue of a downlink.
const BOTTLENECKS: [(u64, i64); 4] =
    [(15_000_000, 100_000), (6_000_000, 100_000), (12_000_000, 2_000_000), (10_000_000, 20_000)];

#[test]
fn bottleneck_is_measured_within_1200_ms() {
    assert_failure_rates(&BOTTLENECKS, 10, |&(capacity_bps, queue_us), seed| {
        let mut session = Session::new(seed, capacity_bps, queue_us);
        session.advance_ms(1200);
        let percent = session.compute_estimate_percent();
        ensure!((95..=100).contains(&percent), "percent={percent}");
        Ok(())
    });
}

#[test]
fn a_steep_overload_is_shed_before_its_queue_reaches_300_ms() {
    assert_failure_rates(&[9_000_000], 8, |&capacity_bps, seed| {
        let mut session = Session::new(seed, FAST_BPS, 1_000_000);
        session.advance_ms(2000 + 97 * (seed % 20) as i64);
        session.get_downlink().capacity_bps = capacity_bps;
        for _ in 0..100 {
            session.advance_ms(10);
            let queue_ms = (session.get_downlink().idle_at_us - session.network.now_us) / 1000;
            ensure!(queue_ms < 300, "queue_ms={queue_ms}");
        }
        Ok(())
    });
}

#[test]
fn a_shallow_bottleneck_is_measured_between_stalls_of_the_host() {
    assert_failure_rates(&[2000, 10_000], 4, |&queue_us, seed| {
        let mut session = Session::new(seed, FAST_BPS, queue_us);
        for index in 0..6 {
            session.get_downlink().capacity_bps = if index == 0 { FAST_BPS } else { 11_000_000 };
            for (is_paused, duration_ms) in [(false, 800), (true, 130)] {
                session.network.nodes[0].paused = is_paused;
                session.advance_ms(duration_ms);
            }
        }
        ensure!(session.get_estimate_bps().is_some());
        Ok(())
    });
}

#[test]
fn estimate_of_a_bottleneck_is_held_until_it_ends() {
    assert_failure_rates(&BOTTLENECKS, 3, |&(capacity_bps, queue_us), seed| {
        let mut session = Session::new(seed, capacity_bps, queue_us);
        session.advance_ms(1200);
        while session.get_estimate_bps().is_none() && session.network.now_us < 5_000_000 {
            session.advance_ms(100);
        }
        for _ in 0..300 {
            let percent = session.compute_estimate_percent();
            ensure!((95..=100).contains(&percent), "percent={percent}");
            session.advance_ms(100);
        }
        session.get_downlink().capacity_bps = FAST_BPS;
        session.advance_ms(4000);
        ensure!(session.count_served_tracks() == TRACK_COUNT);
        Ok(())
    });
}

#[test]
fn capacity_between_the_traffic_and_the_demand_is_measured() {
    let cases = [(30_000_000, true), (18_000_000, false)];
    assert_failure_rates(&cases, 10, |&(demand_bps, is_limiting), seed| {
        let mut session = Session::new(seed, 17_500_000, 100_000);
        session.network.nodes[0].endpoint.set_downlink_demand(demand_bps);
        session.network.nodes[0].endpoint.set_routed_downlink(demand_bps);
        session.advance_ms(1000);
        let percent = session.compute_estimate_percent();
        ensure!(if is_limiting { 95..=100 } else { 0..=0 }.contains(&percent), "percent={percent}");
        Ok(())
    });
}

#[test]
fn random_loss_or_a_longer_path_is_no_bottleneck() {
    let cases = [(0.1, 0), (0.4, 0), (0.03, 60_000), (0.0, 200_000), (0.2, 60_000)];
    assert_failure_rates(&cases, 2, |&(loss_probability, delay_us), seed| {
        let mut session = Session::new(seed, FAST_BPS, 100_000);
        session.get_downlink().loss_probability = loss_probability;
        session.network.nodes[0].downlink_delay_us = delay_us;
        let duration_ms = if loss_probability == 0.2 { 10_000 } else { 30_000 };
        ensure!(session.advance_ms(duration_ms) == duration_ms);
        Ok(())
    });
}

/// A stall of the path looks like a shared queue, which starts a probe at the routed rate.
#[test]
fn random_loss_and_stalls_of_an_idle_downlink_are_no_bottleneck() {
    assert_failure_rates(&[0.1], 20, |&loss_probability, seed| {
        let mut network = Network::create_connected(4);
        network.set_seed(seed);
        (network.delay_us, network.step_us) = (500, 1000);
        let node = &mut network.nodes[0];
        let (capacity_bps, queue_us) = (FAST_BPS, 1_000_000);
        node.downlink =
            Some(Downlink { capacity_bps, queue_us, loss_probability, ..Downlink::default() });
        node.endpoint.set_downlink_demand(560_000);
        node.endpoint.set_routed_downlink(560_000);
        for _ in 0..10 {
            let stall_us = network.rng.random_range(100_000..300_000);
            network.delivery_resumes_at_us = network.now_us + stall_us;
            let interval_ms = network.rng.random_range(300..2000);
            network.advance_ms(interval_ms);
            let estimate_bps = network.nodes[0].endpoint.downlink_estimate_bps();
            ensure!(estimate_bps.is_none(), "estimate_bps={estimate_bps:?}");
        }
        Ok(())
    });
}

#[test]
fn estimate_follows_the_capacity_despite_random_loss() {
    let cases = [(100_000, 0.0), (100_000, 0.15), (20_000, 0.03)];
    assert_failure_rates(&cases, 3, |&(queue_us, loss_probability), seed| {
        let mut session = Session::new(seed, FAST_BPS, queue_us);
        session.get_downlink().loss_probability = loss_probability;
        for capacity_bps in [8_000_000, 14_000_000, 6_000_000] {
            session.get_downlink().capacity_bps = capacity_bps;
            session.advance_ms(8000);
            let percent = session.compute_estimate_percent();
            ensure!((84..=100).contains(&percent), "capacity_bps={capacity_bps} percent={percent}");
        }
        Ok(())
    });
}

#[test]
fn bottleneck_behind_the_only_link_is_measured() {
    assert_failure_rates(&[20_000, 100_000, 600_000], 4, |&queue_us, seed| {
        let mut session = Session::with_sole_link(seed, queue_us);
        session.get_downlink().loss_probability = 0.1;
        ensure!(session.advance_ms(5000) == 5000, "random loss reads as a bottleneck");
        let downlink = session.get_downlink();
        (downlink.capacity_bps, downlink.loss_probability) = (10_000_000, 0.0);
        session.advance_ms(2000);
        let percent = session.compute_estimate_percent();
        ensure!((90..=100).contains(&percent), "percent={percent}");
        Ok(())
    });
}

#[test]
fn peers_share_the_requested_padding_and_then_stop() {
    let mut session = Session::new(1, 6_000_000, 100_000);
    let list_padding_bytes = |session: &Session| {
        let counters = (1..=TRACK_COUNT).map(|index| session.network.get_counters(index));
        Vec::from_iter(counters.map(|counters| counters.sent_padding_bytes))
    };
    session.advance_ms(2000);
    session.get_downlink().capacity_bps = FAST_BPS;
    session.advance_ms(6000);
    let padding_bytes = list_padding_bytes(&session);
    let total_bytes: u64 = padding_bytes.iter().sum();
    assert!(padding_bytes.iter().all(|bytes| *bytes < total_bytes / 4), "{padding_bytes:?}");
    session.advance_ms(3000);
    assert_eq!(list_padding_bytes(&session), padding_bytes);
}

#[test]
fn estimate_expires_if_no_peer_has_uplink_for_padding() {
    assert_failure_rates(&[6_000_000], 6, |&capacity_bps, seed| {
        let mut session = Session::new(seed, capacity_bps, 100_000);
        session.advance_ms(5000);
        ensure!((2..=3).contains(&session.count_served_tracks()));
        session.get_downlink().capacity_bps = FAST_BPS;
        session.withhold_padding();
        session.advance_ms(6000);
        ensure!(session.get_estimate_bps().is_none());
        Ok(())
    });
}

/// Fails unless all tracks return within 4 s after each of `dip_count` dips to 6 Mbps.
fn check_dips(&dip_count: &usize, seed: u64) -> Result<()> {
    let mut session = Session::new(seed, FAST_BPS, 100_000);
    for dip_index in 0..dip_count {
        session.get_downlink().capacity_bps = 6_000_000;
        session.advance_ms(3000);
        ensure!(session.count_served_tracks() < TRACK_COUNT, "dip_index={dip_index}");
        session.get_downlink().capacity_bps = FAST_BPS;
        let has_returned = (0..=40).any(|_| session.advance_ms(100) == 100);
        ensure!(has_returned, "the tracks return late: dip_index={dip_index}");
    }
    Ok(())
}

#[test]
fn tracks_return_within_4_s_after_each_of_repeated_dips() {
    assert_failure_rates(&[6], 3, check_dips);
}

/// Fails if the served tracks exceed a policer of 8 Mbps, from 10 to 30 s after its start.
fn check_policer(&bucket_us: &i64, seed: u64) -> Result<()> {
    let mut session = Session::new(seed, 8_000_000, 2000);
    session.get_downlink().bucket_us = bucket_us;
    session.advance_ms(10_000);
    for _ in 0..20_000 {
        session.advance_ms(1);
        let served_bps = session.count_served_tracks() as u64 * TRACK_BPS;
        ensure!(served_bps <= 8_000_000, "the tracks exceed the policer: served_bps={served_bps}");
    }
    Ok(())
}

#[test]
fn tracks_stay_within_a_policer_with_a_small_token_bucket() {
    assert_failure_rates(&[20_000], 8, check_policer);
}

#[test]
#[should_panic(expected = "the tracks exceed the policer")]
fn known_issue_a_token_bucket_passes_the_probes_of_a_policed_downlink() {
    // About a fifth of the seeds fail.
    assert_no_seed_fails(&[300_000], 40, check_policer);
}

/// Fails if tracks are shed for over 4 s of the 60 s after the downlink had 8 Mbps for 6 s.
fn check_return(&max_jitter_us: &i64, seed: u64) -> Result<()> {
    let mut session = Session::new(seed, FAST_BPS, 100_000);
    session.get_downlink().max_jitter_us = max_jitter_us;
    session.advance_ms(7000);
    session.get_downlink().capacity_bps = 8_000_000;
    session.advance_ms(6000);
    ensure!(session.count_served_tracks() < TRACK_COUNT);
    session.get_downlink().capacity_bps = FAST_BPS;
    let shed_ms = 60_000 - session.advance_ms(60_000);
    ensure!(shed_ms <= 4000, "the tracks return late: shed_ms={shed_ms}");
    Ok(())
}

#[test]
fn tracks_return_within_4_s_after_a_bottleneck() {
    assert_failure_rates(&[0], 4, check_return);
}

#[test]
fn tracks_return_within_4_s_on_a_downlink_with_jitter() {
    assert_failure_rates(&[50_000], 8, check_return);
}
