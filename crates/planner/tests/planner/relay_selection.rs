//! Performers that forward tracks to which they do not subscribe, and relay nodes of the pool.

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::plan::{Degradation, DegradationState};

use crate::model::{OVERLOAD, Parameters, REAL_SHOW, REFERENCE, Session};

const FAST_HOSTS: [HostId; 2] = [HostId(0), HostId(1)];

impl Session {
    /// A measured downlink keeps a performer from forwarding tracks to which it does not subscribe.
    pub fn forbid_relaying(&mut self, host: HostId) {
        self.get_measurement_mut(host).downlink_estimate_bps = Some(1_000_000_000);
    }
}

fn set_uplink(session: &mut Session, host: HostId, uplink_bps: u64) {
    let measurement = session.get_measurement_mut(host);
    (measurement.uplink_limit_bps, measurement.uplink_estimate_bps) = (uplink_bps, uplink_bps);
}

/// Lists each host once for each route in which it only forwards.
fn list_relays(session: &Session) -> Vec<HostId> {
    let routes = session.plan.streams.values().map(|routes| &routes.current);
    let nodes = routes.flat_map(|route| &route.get_planned_nodes()[1..]);
    nodes.filter(|node| !node.subscriber).map(|node| node.host).collect()
}

fn list_shed_entries(session: &Session) -> Vec<Degradation> {
    let entries = session.plan.degradations.iter();
    entries.filter(|entry| entry.state == DegradationState::Shed).copied().collect()
}

/// The other 14 hosts can send about half of what they receive.
fn create_uneven_session(parameters: Parameters, uplink_bps: u64, seed: u64) -> Session {
    let mut session =
        Session::new(Parameters { performer_count: 16, uplink_bps, ..parameters }, seed);
    FAST_HOSTS.into_iter().for_each(|host| set_uplink(&mut session, host, 500_000_000));
    session
}

#[test]
fn two_fast_hosts_carry_the_tracks_of_slow_ones() {
    for seed in 0..5 {
        let mut session = create_uneven_session(REFERENCE, 8_000_000, seed);
        for _ in 0..3 {
            session.settle_plan();
            assert_eq!(list_shed_entries(&session), [], "seed={seed}");
            session.change_scene(2);
        }
        assert!(FAST_HOSTS.iter().all(|host| list_relays(&session).contains(host)), "seed={seed}");
    }
}

/// No other uplinks could replace the remaining fast host, so its children are served without a backup.
#[test]
fn nothing_is_shed_after_one_of_two_fast_hosts_fails() {
    for seed in 0..3 {
        let mut session = Session::new(REFERENCE, seed);
        let slow_mbps = [5, 8, 10, 10, 12, 15, 15, 20, 20].into_iter().cycle();
        for (host, mbps) in (0..40).zip([900, 900].into_iter().chain(slow_mbps)) {
            set_uplink(&mut session, HostId(host), mbps * 1_000_000);
        }
        for step in 0..6 {
            if step == 3 {
                session.measurements.remove(&FAST_HOSTS[0]);
            }
            session.run_planner();
            assert_eq!(list_shed_entries(&session), [], "seed={seed} step={step}");
            session.settle_plan();
            assert_eq!(list_shed_entries(&session), [], "seed={seed} step={step}");
            assert_eq!(session.count_degradations(DegradationState::Unprotected) > 0, step >= 3);
            session.change_scene(2);
        }
    }
}

/// The trees from before their arrival keep relay work on slow publishers, which then lack a reserve.
#[test]
fn nothing_is_shed_after_two_fast_hosts_join_late() {
    for seed in 0..30 {
        let mut session = create_uneven_session(REFERENCE, 8_000_000, seed);
        let measurements = FAST_HOSTS.map(|host| session.measurements.remove_entry(&host).unwrap());
        session.run_planner();
        session.measurements.extend(measurements);
        session.settle_plan();
        assert_eq!(list_shed_entries(&session), [], "seed={seed}");
    }
}

#[test]
fn a_relay_that_subscribes_gets_its_target_rendition() {
    for seed in 0..5 {
        let mut session = create_uneven_session(
            Parameters {
                slot_scales: &[
                    0.333, 0.333, 0.333, 0.333, 0.333, 0.333, 0.333, 0.333, 0.167, 0.167,
                ],
                ..REAL_SHOW
            },
            6_000_000,
            seed,
        );
        session.settle_plan();
        assert_ne!(list_relays(&session), [], "seed={seed}");
        for _ in 0..3 {
            session.change_scene(5);
            session.settle_plan();
            let mut entries = session.plan.degradations.iter();
            assert_eq!(entries.find(|entry| FAST_HOSTS.contains(&entry.host)), None, "seed={seed}");
            assert_eq!(list_shed_entries(&session), [], "seed={seed}");
        }
    }
}

#[test]
fn a_host_with_a_slow_downlink_stops_relaying() {
    let mut session = create_uneven_session(REFERENCE, 8_000_000, 0);
    session.settle_plan();
    assert!(list_relays(&session).contains(&FAST_HOSTS[0]));
    session.get_measurement_mut(FAST_HOSTS[0]).downlink_estimate_bps = Some(25_000_000);
    session.run_planner();
    assert!(!list_relays(&session).contains(&FAST_HOSTS[0]));
}

#[test]
fn even_overload_spends_no_copy_on_a_relay() {
    let mut session = Session::new(Parameters { performer_count: 16, ..OVERLOAD }, 0);
    session.settle_plan();
    assert_ne!(session.count_degradations(DegradationState::Shed), 0);
    assert_eq!(list_relays(&session), []);
}

/// Sets whether hosts 0 to 5 and hosts 6 to 11 reach each other.
fn set_group_reachability(session: &mut Session, is_reachable: bool) {
    for (first, second) in (0..36).map(|index| (HostId(index / 6), HostId(6 + index % 6))) {
        for (host, peer) in [(first, second), (second, first)] {
            session.get_measurement_mut(host).links.get_mut(&peer).unwrap().reachable =
                is_reachable;
        }
    }
}

#[test]
fn performers_that_bridged_a_cut_leave_the_trees_after_it() {
    for seed in 0..5 {
        let mut session = Session::new(Parameters { performer_count: 20, ..REAL_SHOW }, seed);
        let mut count_relays = |is_reachable| {
            set_group_reachability(&mut session, is_reachable);
            session.settle_plan();
            list_relays(&session).len()
        };
        let [during_cut, after_cut] = [count_relays(false), count_relays(true)];
        assert!(after_cut * 2 < during_cut, "seed={seed}, {during_cut} relays, then {after_cut}");
    }
}

#[test]
fn the_plan_routes_around_a_cut_between_two_groups() {
    for seed in 0..5 {
        let mut session = Session::new(Parameters { performer_count: 20, ..REAL_SHOW }, seed);
        session.settle_plan();
        set_group_reachability(&mut session, false);
        for _ in 0..3 {
            session.run_planner();
            assert_eq!(list_shed_entries(&session), [], "seed={seed}");
            session.settle_plan();
            session.change_scene(2);
        }
        for ((_, child), parent) in session.collect_parents() {
            assert!(session.measurements[&child].links[&parent].reachable, "seed={seed}");
        }
    }
}

#[test]
fn the_pool_carries_copies_only_while_the_hosts_cannot() {
    let parameters =
        Parameters { performer_count: 16, relay_count: 2, uplink_bps: 10_000_000, ..REFERENCE };
    let mut session = Session::new(parameters, 0);
    let pool = [HostId(16), HostId(17)];
    for host in pool {
        session.manifest.hosts.get_mut(&host).unwrap().name = format!("pool/{host}");
    }
    session.settle_plan();
    assert_eq!(session.plan.degradations, []);
    assert!(list_relays(&session).iter().any(|host| pool.contains(host)));

    (0..16).for_each(|host| set_uplink(&mut session, HostId(host), 30_000_000));
    for _ in 0..3 {
        session.settle_plan();
        assert_eq!(session.plan.degradations, []);
        assert!(!list_relays(&session).iter().any(|host| pool.contains(host)));
        session.change_scene(2);
    }
}
