//! Pool machines report, join and leave as `trackmesh relay` does.

use serde_json::json;
use trackmesh_protocol::api::{ManifestView, RelayHeartbeat};
use trackmesh_protocol::codec::{decode, encode_stored};
use trackmesh_protocol::control::Rejection;
use trackmesh_protocol::keys::SecretHash;

use super::*;

const PRIVATE_HOST: &str = "h1";

#[derive(Clone, Copy)]
struct Machine {
    is_running: bool,
    ip_suffix: u8,
    round_trip_us: u32,
    /// That of other sessions.
    load_bps: u64,
    share_bps: u64,
}

struct Pool {
    cluster: Cluster,
    /// Machine `i` is named `m{i}`.
    machines: Vec<Machine>,
}

impl Pool {
    fn new(machine_count: u8, is_private: bool) -> Self {
        let mut replica = Replica::new(3);
        replica.change_manifest(
            json!([{"op": "update_host", "host": PRIVATE_HOST, "private": is_private}]),
        );
        let machines = (0..machine_count).map(|index| {
            let token = CrewToken { name: format!("m{index}"), role: Role::Relay };
            let hash = SecretHash([index; 32]);
            replica.apply_action(Action::CreateToken { hash, token }).unwrap();
            Machine {
                is_running: true,
                ip_suffix: index,
                round_trip_us: 20_000,
                load_bps: 0,
                share_bps: 10_000_000,
            }
        });
        let machines = machines.collect();
        let mut cluster = Cluster::from_replica(replica);
        (0..3).for_each(|index| cluster.start_host(index));
        Self { cluster, machines }
    }

    fn get_session(&self) -> &Session {
        self.cluster.replica.get_session()
    }

    fn list_relays(&self) -> Vec<u8> {
        let relays = self.get_session().pool_relays.values();
        Vec::from_iter(std::collections::BTreeSet::from_iter(relays.map(|it| it.token_hash.0[0])))
    }

    fn count_assignments(&self) -> u32 {
        self.get_session().manifest.next_host_id.0 - 3
    }

    fn advance_seconds(&mut self, seconds: u64) {
        for _ in 0..2 * seconds {
            let session = self.get_session().clone();
            self.cluster.hosts.retain(|id, _| session.manifest.hosts.contains_key(id));
            (0..self.machines.len() as u8).for_each(|index| self.run_machine(index, &session));
            self.cluster.advance_ms(500);
        }
    }

    fn run_machine(&mut self, index: u8, session: &Session) {
        let (machine, token_hash) = (self.machines[usize::from(index)], SecretHash([index; 32]));
        let (cluster, host) = (&mut self.cluster, session.find_pool_relay(token_hash));
        let joined = host.filter(|id| cluster.hosts.get(id).is_some_and(|it| it.has_director_link));
        if !machine.is_running {
            return joined.into_iter().for_each(|id| cluster.crash_host(id.0));
        }
        let address = ([192, 0, 2, machine.ip_suffix], 443).into();
        let heartbeat = RelayHeartbeat { address, uplink_limit_bps: 1_000_000_000 };
        let (session_count, load_bps) = (host.iter().count(), machine.load_bps);
        let report = MachineReport { token_hash, heartbeat, session_count, load_bps };
        cluster.leader.handle_machine_report(cluster.now, report);
        let Some(host) = host else { return };
        match (session.pool_relays[&host].is_draining, joined.is_some()) {
            (false, false) => {
                let hash = create_join(host.0, 0).invitation.compute_hash();
                let changes = vec![PoolChange::Invite { host, hash }];
                let action = Action::UpdatePool { session: session.id, changes };
                cluster.replica.apply_action(action).unwrap();
                cluster.start_host(host.0);
                cluster.get_host(host.0).round_trip_us = machine.round_trip_us;
                cluster.get_host(host.0).uplink_estimate_bps = machine.share_bps;
            }
            (true, true) => {
                cluster.send_report(host.0, HostReport::Left(Default::default()));
                cluster.crash_host(host.0);
            }
            _ => {}
        }
    }
}

#[test]
fn a_session_that_fits_gets_no_relay_also_when_a_host_fails() {
    let mut pool = Pool::new(3, false);
    pool.advance_seconds(10);
    pool.cluster.crash_host(2);
    pool.advance_seconds(20);
    assert_eq!(pool.count_assignments(), 0);
}

#[test]
fn a_private_host_gets_two_relays_until_a_minute_after_it_is_removed() {
    let mut pool = Pool::new(3, true);
    let view = ManifestView::from(&*pool.get_session().manifest);
    pool.advance_seconds(4);
    assert_eq!(pool.cluster.count_served_subscriptions(), 2);
    assert_eq!(pool.get_session().plan.degradations, []);
    pool.advance_seconds(200);
    assert_eq!((pool.list_relays(), pool.count_assignments()), (vec![0, 1], 2));
    assert_eq!(ManifestView::from(&*pool.get_session().manifest), view);

    pool.cluster.replica.change_manifest(json!([{"op": "remove_host", "host": PRIVATE_HOST}]));
    pool.advance_seconds(55);
    assert_eq!(pool.list_relays(), [0, 1]);
    pool.advance_seconds(25);
    assert_eq!((pool.list_relays(), pool.count_assignments()), (vec![], 2));
    assert_eq!(pool.get_session().manifest.hosts.len(), 2);
}

#[test]
fn overload_and_a_cut_between_hosts_get_relays() {
    let mut overloaded = Pool::new(2, false);
    overloaded.advance_seconds(3);
    for (index, uplink_bps) in [(0, 4_000_000), (1, 500_000), (2, 500_000)] {
        overloaded.cluster.get_host(index).uplink_estimate_bps = uplink_bps;
    }
    let subscription = json!([{"op": "subscribe", "host": "h1", "track": "h2/video"}]);
    overloaded.cluster.replica.change_manifest(subscription);
    let mut cut = Pool::new(2, false);
    cut.advance_seconds(3);
    cut.cluster.cut_link(0, 2);
    cut.cluster.cut_link(1, 2);
    for pool in [&mut overloaded, &mut cut] {
        pool.advance_seconds(8);
        assert_eq!(pool.list_relays(), [0, 1]);
    }
    assert_eq!(cut.cluster.count_served_subscriptions(), 2);
}

#[test]
fn a_session_whose_shares_are_full_gets_further_machines() {
    let mut pool = Pool::new(5, true);
    let operations =
        (0..2).flat_map(|host| (0..4).map(move |index| (host, index))).flat_map(|(host, index)| {
            let track = format!("h{}/extra-{index}", 2 * host);
            [
                json!({"op": "add_track", "track": track, "kind": "video", "bitrate_bps": 290_000}),
                json!({"op": "subscribe", "host": PRIVATE_HOST, "track": track}),
            ]
        });
    pool.cluster.replica.change_manifest(operations.collect());
    pool.machines.iter_mut().for_each(|machine| machine.share_bps = 3_000_000);
    pool.advance_seconds(4);
    assert_eq!(pool.list_relays().len(), 2);
    assert_ne!(pool.get_session().plan.degradations, []);
    pool.advance_seconds(200);
    assert!((3..=4).contains(&pool.count_assignments()), "relays={:?}", pool.list_relays());
    assert_eq!(pool.list_relays().len() as u32, pool.count_assignments());
}

#[test]
fn the_least_loaded_machines_with_distinct_addresses_are_assigned() {
    let mut pool = Pool::new(4, true);
    pool.machines[0].load_bps = 600_000_000;
    pool.machines[2].ip_suffix = 1;
    pool.machines[3].load_bps = 300_000_000;
    pool.advance_seconds(30);
    assert_eq!((pool.list_relays(), pool.count_assignments()), (vec![1, 3], 2));
}

#[test]
fn far_relays_are_replaced_by_the_nearest_and_each_machine_is_tried_once() {
    let mut pool = Pool::new(5, true);
    for (machine, round_trip_ms) in pool.machines.iter_mut().zip([150, 110, 190, 40, 50]) {
        machine.round_trip_us = round_trip_ms * 1000;
    }
    pool.advance_seconds(4);
    for _ in 0..200 {
        pool.advance_seconds(1);
        assert_eq!(pool.cluster.count_served_subscriptions(), 2);
    }
    assert_eq!((pool.list_relays(), pool.count_assignments()), (vec![3, 4], 5));
}

#[test]
fn assignments_survive_a_new_leader_a_snapshot_and_a_restart_of_a_machine() {
    let mut pool = Pool::new(3, true);
    pool.advance_seconds(10);
    let state = &mut pool.cluster.replica.state;
    *state = decode(&encode_stored(state)).unwrap();
    pool.cluster.replace_leader();
    let notice = Notice::ReportRequested;
    pool.cluster.hosts.values_mut().for_each(|host| host.connection.handle_notice(&notice));
    for (is_running, seconds) in [(true, 10), (false, 2), (true, 100)] {
        pool.machines[0].is_running = is_running;
        pool.advance_seconds(seconds);
    }
    assert_eq!((pool.list_relays(), pool.count_assignments()), (vec![0, 1], 2));
    assert_eq!(pool.get_session().plan.degradations, []);
}

#[test]
fn a_failed_machine_is_replaced_and_its_old_checkpoint_proves_no_rollback() {
    let mut pool = Pool::new(3, true);
    pool.advance_seconds(10);
    let old_resume = pool.cluster.replica.create_resume(3);
    pool.machines[0].is_running = false;
    pool.advance_seconds(6);
    assert_eq!(pool.get_session().plan.degradations, []);
    pool.advance_seconds(30);
    assert_eq!(pool.list_relays(), [1, 2]);

    (pool.machines[0].is_running, pool.machines[1].is_running) = (true, false);
    pool.advance_seconds(40);
    assert_eq!(pool.list_relays(), [0, 2]);
    let result = pool.cluster.replica.connect_host(&old_resume);
    assert!(matches!(result, Err(Rejection::Unauthorized(_))));
    assert!(!pool.cluster.replica.state.is_restore_unconfirmed());
}

#[test]
fn a_restore_keeps_the_assignments_and_suspends_the_machines_until_it_is_confirmed() {
    let mut pool = Pool::new(3, true);
    pool.advance_seconds(10);
    let replica = &mut pool.cluster.replica;
    replica.state = decode(&encode_stored(&replica.state)).unwrap();
    replica.state.mark_restored();
    replica.apply_action(Action::StartGroup { start_id: 1, signer: Default::default() }).unwrap();
    assert!(replica.state.check_token(Some(SecretHash([0; 32]))).is_err());
    pool.cluster.hosts.clear();
    pool.cluster.replace_leader();
    pool.cluster.advance_ms(100_000);
    pool.cluster.replica.apply_action(Action::ConfirmRestore).unwrap();
    (0..3).for_each(|index| pool.cluster.start_host(index));
    pool.advance_seconds(10);
    assert_eq!((pool.list_relays(), pool.count_assignments()), (vec![0, 1], 2));
    assert_eq!(pool.cluster.count_served_subscriptions(), 2);
}

#[test]
fn only_a_revocation_of_the_machine_removes_its_relay() {
    let mut pool = Pool::new(2, true);
    pool.advance_seconds(4);
    let replica = &mut pool.cluster.replica;
    let (session, host) = (SESSION_NAME.to_owned(), "pool/m0".to_owned());
    for action in [
        create_change(None, None, json!([{"op": "remove_host", "host": host}])),
        create_change(None, None, json!([{"op": "update_host", "host": host, "private": true}])),
        Action::RevokeInvitation { session, host },
        Action::RevokeToken { name: "m0".into() },
    ] {
        replica.apply_action(action).unwrap_err();
    }
    replica.apply_action(Action::RevokeRelay { name: "m0".into() }).unwrap();
    assert_eq!(pool.list_relays(), [1]);
    assert_eq!(pool.get_session().manifest.find_host("pool/m0"), None);
}

#[test]
fn machines_that_reach_no_performer_are_replaced() {
    for (cut_count, expected) in [(1, [1, 2]), (2, [2, 3])] {
        let mut pool = Pool::new(4, true);
        pool.advance_seconds(1);
        for (index, host) in [(0, "h0"), (2, "h2")] {
            let operations = json!([{"op": "update_host", "host": host, "private": true}]);
            pool.cluster.replica.change_manifest(operations);
            pool.cluster.start_host(index);
        }
        pool.advance_seconds(10);
        for relay in 3..3 + cut_count {
            (0..3).for_each(|performer| pool.cluster.cut_link(performer, relay));
        }
        pool.advance_seconds(8);
        assert_eq!(pool.list_relays().len() as u32, 2 + cut_count);
        pool.advance_seconds(40);
        assert_eq!(pool.get_session().plan.degradations, []);
        assert_eq!(pool.list_relays(), expected);
    }
}

#[test]
fn a_private_host_that_is_down_or_a_tunneled_one_keeps_the_machines() {
    let mut private = Pool::new(2, true);
    private.advance_seconds(10);
    private.cluster.crash_host(1);
    let mut tunneled = Pool::new(2, false);
    let operation = json!([{"op": "unsubscribe", "host": "h1", "track": "h0/video"}]);
    tunneled.cluster.replica.change_manifest(operation);
    tunneled.advance_seconds(3);
    [0, 2].into_iter().for_each(|peer| tunneled.cluster.cut_link(1, peer));
    tunneled.cluster.get_host(1).is_tunneled = true;
    for mut pool in [private, tunneled] {
        pool.advance_seconds(200);
        assert_eq!((pool.list_relays(), pool.count_assignments()), (vec![0, 1], 2));
    }
}

/// Each share has room for one copy of a video, which takes less than three quarters of it.
fn create_overloaded_pool(machine_count: u8) -> Pool {
    let mut pool = Pool::new(machine_count, true);
    let operations = (0..6).flat_map(|index| {
        let track = format!("h{}/extra-{index}", index % 2 * 2);
        [
            json!({"op": "add_track", "track": track, "kind": "video", "bitrate_bps": 1_500_000}),
            json!({"op": "subscribe", "host": PRIVATE_HOST, "track": track}),
        ]
    });
    pool.cluster.replica.change_manifest(operations.collect());
    pool.machines.iter_mut().for_each(|machine| machine.share_bps = 3_000_000);
    pool.advance_seconds(30);
    pool
}

#[test]
fn a_share_without_room_for_a_shed_copy_is_full() {
    assert_eq!(create_overloaded_pool(6).list_relays(), [0, 1, 2, 3]);
}

#[test]
fn at_the_limit_a_failed_machine_is_removed_once_another_can_replace_it() {
    for (machine_count, expected) in [(4, [0, 1, 2, 3]), (5, [1, 2, 3, 4])] {
        let mut pool = create_overloaded_pool(machine_count);
        pool.machines[0].is_running = false;
        pool.advance_seconds(5);
        assert_eq!(pool.list_relays(), expected);
    }
}

#[test]
fn an_outage_of_all_performers_replaces_no_machine() {
    let mut pool = Pool::new(4, true);
    pool.advance_seconds(10);
    pool.cluster.hosts.values_mut().for_each(|host| host.report_at = MonotonicTime::MIN);
    pool.cluster.advance_ms(STEP_MS);
    (0..3).for_each(|index| pool.cluster.crash_host(index));
    pool.advance_seconds(10);
    assert_eq!((pool.list_relays(), pool.count_assignments()), (vec![0, 1], 2));
}
