//! A replica restarts while another is down.

use std::collections::BTreeSet;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::availability_tests::{assert_write_succeeds, list_from_leader};
use super::cluster::Cluster;
use super::history::Violation;
use super::schedule::run_restart_schedule;
use super::tests::{check_sampled_scenario, sample_seeds, write_through};
use crate::consensus::floor::FloorMutation;
use crate::consensus::rpc::TrafficClass;
use crate::consensus::{ReplicaId, ReplicaRole};

#[test]
fn random_faults_with_process_restarts_lose_no_write() {
    for replica_count in [3, 5] {
        for seed in sample_seeds() {
            let history = run_restart_schedule(replica_count, seed, None).history;
            let (write_count, violations) = (history.acknowledged.len(), history.violations);
            println!("replica_count={replica_count} seed={seed} acknowledged_writes={write_count}");
            assert!(
                violations.is_empty(),
                "replica_count={replica_count} seed={seed}: {violations:?}"
            );
        }
    }
}

#[test]
fn random_faults_lose_a_write_if_a_grantor_ignores_its_lease() {
    let loses_write = |seed| {
        let outcome = run_restart_schedule(3, seed, Some(FloorMutation::IgnoreLease));
        outcome.history.violations.contains_key(&Violation::LostWrite)
    };
    assert!((0..500).any(loses_write));
}

#[test]
fn a_replica_restarts_beside_a_dead_one_without_an_operator() {
    for (dead_position, restarted_position) in [(0, 1), (1, 0), (1, 2)] {
        check_sampled_scenario(3, async |cluster| {
            let indexes = list_from_leader::<3>(cluster);
            let restarted = indexes[restarted_position];
            cluster.crash_replica(indexes[dead_position]);
            for downtime_s in [0, 10] {
                sleep(Duration::from_millis(500)).await;
                cluster.crash_replica(restarted);
                sleep(Duration::from_secs(downtime_s)).await;
                cluster.start_replica(restarted);
                assert_write_succeeds(cluster, restarted, 5).await;
            }
        });
    }
}

/// No lease exists yet. See `journal/witness-lease.md`.
#[test]
#[should_panic(expected = "saved nothing within 5 s")]
fn known_issue_a_replica_that_stops_together_with_another_waits_for_it() {
    check_sampled_scenario(3, async |cluster| {
        let [dead, restarted, _] = list_from_leader(cluster);
        cluster.crash_replica(dead);
        cluster.crash_replica(restarted);
        cluster.start_replica(restarted);
        assert_write_succeeds(cluster, restarted, 5).await;
    });
}

#[test]
fn a_rolled_back_replica_restarts_beside_a_silent_one_and_loses_no_write() {
    check_sampled_scenario(3, async |cluster| {
        let [silent, restarted, _] = list_from_leader(cluster);
        let image = cluster.machines[restarted].disk.capture_image(&cluster.rng);
        cluster.isolate_replicas(&[silent]);
        sleep(Duration::from_secs(31)).await;
        assert!(cluster.replace_disk(restarted, image));
        cluster.start_replica(restarted);
        assert_write_succeeds(cluster, restarted, 5).await;
    });
}

async fn assert_waits_for(cluster: &mut Cluster, restarted: usize, dead: usize) {
    cluster.start_replica(restarted);
    cluster.isolate_replicas(&[]);
    sleep(Duration::from_secs(5)).await;
    let status = cluster.find_replica(restarted).unwrap().get_status();
    assert_eq!(status.role, ReplicaRole::Starting);
    assert_eq!(status.missing_replicas, [cluster.machines[dead].address.clone()]);
}

#[test]
fn a_replica_waits_once_its_lease_has_expired() {
    check_sampled_scenario(3, async |cluster| {
        let [_, restarted, dead] = list_from_leader(cluster);
        cluster.crash_replica(dead);
        sleep(Duration::from_secs(1)).await;
        cluster.crash_replica(restarted);
        sleep(Duration::from_secs(13)).await;
        assert_waits_for(cluster, restarted, dead).await;
    });
}

/// Two replicas save changes without the third. Then one dies, and the other returns to an image.
#[test]
fn a_replica_that_restarts_from_an_image_waits() {
    check_sampled_scenario(3, async |cluster| {
        let [dead, restarted, outdated] = list_from_leader(cluster);
        let image = cluster.machines[restarted].disk.capture_image(&cluster.rng);
        cluster.isolate_replicas(&[outdated]);
        assert_write_succeeds(cluster, dead, 3).await;
        cluster.crash_replica(dead);
        assert!(cluster.replace_disk(restarted, image));
        for _ in 0..2 {
            assert_waits_for(cluster, restarted, dead).await;
            cluster.crash_replica(restarted);
        }
        cluster.recover_group().await.unwrap();
        assert_write_succeeds(cluster, restarted, 3).await;
    });
}

/// The second process never reaches the witness, so it does not know of the first one's lease.
#[test]
fn a_floor_from_a_leader_ends_the_lease_of_an_earlier_process() {
    check_sampled_scenario(3, async |cluster| {
        let [leader, restarted, witness] = list_from_leader(cluster);
        let cut_link = |cluster: &Cluster, other: usize| {
            cluster.block_links(|source, destination| {
                [[restarted, other], [other, restarted]].contains(&[source, destination])
            });
        };
        cluster.network.state.lock().refuses_blocked_links = true;
        cut_link(cluster, leader);
        sleep(Duration::from_secs(1)).await;
        let image = cluster.machines[restarted].disk.capture_image(&cluster.rng);
        cluster.crash_replica(restarted);
        cut_link(cluster, witness);
        cluster.start_replica(restarted);
        assert_write_succeeds(cluster, restarted, 3).await;
        cluster.isolate_replicas(&[witness]);
        assert_write_succeeds(cluster, restarted, 3).await;
        cluster.crash_replica(leader);
        assert!(cluster.replace_disk(restarted, image));
        assert_waits_for(cluster, restarted, leader).await;
    });
}

#[test]
fn a_lease_delays_no_commit_when_the_witness_fails_after_the_third_replica_returned() {
    for (dead_position, witness_position) in [(0, 1), (1, 0), (1, 2)] {
        check_sampled_scenario(3, async |cluster| {
            let indexes = list_from_leader::<3>(cluster);
            let returned = indexes[dead_position];
            cluster.crash_replica(returned);
            sleep(Duration::from_secs(2)).await;
            cluster.recover_group().await.unwrap();
            cluster.crash_replica(indexes[witness_position]);
            assert_write_succeeds(cluster, returned, 2).await;
        });
    }
}

#[test]
fn a_partition_that_moves_to_the_witness_delays_commits_until_the_lease_expires() {
    for (refuses_connections, timeout_seconds) in [(false, 3), (true, 15)] {
        check_sampled_scenario(3, async |cluster| {
            let [first, second, connected] = list_from_leader(cluster);
            cluster.network.state.lock().refuses_blocked_links = refuses_connections;
            cluster.isolate_replicas(&[first]);
            sleep(Duration::from_secs(20)).await;
            cluster.isolate_replicas(&[second]);
            assert_write_succeeds(cluster, connected, timeout_seconds).await;
        });
    }
}

#[test]
fn a_replica_that_restarts_while_it_catches_up_does_not_wait_for_the_dead_leader() {
    check_sampled_scenario(3, async |cluster| {
        let [leader, current, lagging] = list_from_leader(cluster);
        restart_without_entries(cluster, lagging).await;
        cluster.crash_replica(leader);
        cluster.crash_replica(lagging);
        cluster.start_replica(lagging);
        cluster.network.state.lock().request_filter = None;
        assert_write_succeeds(cluster, current, 5).await;
    });
}

#[test]
fn two_replicas_serve_after_a_short_return_of_the_only_one_with_the_last_entry() {
    check_sampled_scenario(3, async |cluster| {
        let [leader, first, second] = list_from_leader(cluster);
        cluster.stop_clients.cancel();
        sleep(Duration::from_secs(1)).await;
        cluster.crash_replica(first);
        cluster.crash_replica(second);
        assert!(write_through(cluster, leader).await.is_err());
        cluster.crash_replica(leader);
        [leader, first, second].into_iter().for_each(|index| cluster.start_replica(index));
        sleep(Duration::from_millis(150)).await;
        cluster.crash_replica(leader);
        assert_write_succeeds(cluster, first, 5).await;
    });
}

#[test]
fn two_replicas_restart_in_turn_beside_a_dead_one_as_soon_as_each_is_ready() {
    check_sampled_scenario(3, async |cluster| {
        cluster.crash_replica(0);
        sleep(Duration::from_secs(3)).await;
        for index in [1, 2].into_iter().cycle().take(10) {
            cluster.find_replica(index).unwrap().transfer_leadership().await;
            cluster.crash_replica(index);
            cluster.start_replica(index);
            let mut leadership = cluster.find_replica(index).unwrap().watch_leadership();
            let readiness = leadership.wait_for(|leadership| leadership.is_ready);
            assert!(timeout(Duration::from_secs(5), readiness).await.is_ok(), "index={index}");
        }
    });
}

#[test]
fn a_learner_that_never_caught_up_does_not_prevent_a_restart_beside_a_dead_replica() {
    check_sampled_scenario(3, async |cluster| {
        let [leader, restarted, dead] = list_from_leader(cluster);
        let replica = cluster.find_replica(leader).unwrap();
        replica.promote_replica(ReplicaId(7), "absent", BTreeSet::new()).await.unwrap_err();
        assert_eq!(replica.get_membership().nodes().count(), 4);
        cluster.crash_replica(dead);
        sleep(Duration::from_secs(3)).await;
        cluster.crash_replica(restarted);
        cluster.start_replica(restarted);
        assert_write_succeeds(cluster, restarted, 5).await;
    });
}

#[test]
fn a_replica_that_catches_up_is_the_witness_of_the_current_one() {
    check_sampled_scenario(3, async |cluster| {
        let [leader, current, lagging] = list_from_leader(cluster);
        restart_without_entries(cluster, lagging).await;
        cluster.crash_replica(leader);
        sleep(Duration::from_secs(5)).await;
        cluster.crash_replica(current);
        cluster.start_replica(current);
        cluster.network.state.lock().request_filter = None;
        assert_write_succeeds(cluster, current, 5).await;
    });
}

/// Leaves the replica below its floor, with a request filter that drops all entries for it.
async fn restart_without_entries(cluster: &mut Cluster, index: usize) {
    let address = cluster.machines[index].address.clone();
    cluster.network.state.lock().request_filter = Some(Box::new(move |_, destination, request| {
        destination != address
            || ![TrafficClass::Replication, TrafficClass::Bulk]
                .contains(&request.get_traffic_class())
    }));
    cluster.crash_replica(index);
    cluster.start_replica(index);
    sleep(Duration::from_secs(2)).await;
    assert_eq!(cluster.find_replica(index).unwrap().get_status().role, ReplicaRole::CatchingUp);
}

#[test]
fn a_replica_restarts_beside_one_that_calls_but_accepts_no_connection() {
    check_sampled_scenario(3, async |cluster| {
        let [_, restarted, blocked] = list_from_leader(cluster);
        cluster.block_connections(|_, destination| destination == blocked);
        sleep(Duration::from_secs(31)).await;
        cluster.crash_replica(restarted);
        cluster.start_replica(restarted);
        assert_write_succeeds(cluster, restarted, 5).await;
    });
}

/// After a rollback, the grantor would otherwise lead an earlier term and then meet its own later vote.
#[test]
fn a_grantor_reveals_no_term_of_its_own_that_its_witness_lacks() {
    check_sampled_scenario(3, async |cluster| {
        let [witness, grantor, excluded] = list_from_leader(cluster);
        cluster.network.state.lock().refuses_blocked_links = true;
        cluster.isolate_replicas(&[excluded]);
        sleep(Duration::from_secs(2)).await;
        cluster.isolate_replicas(&[witness]);
        let [grantor, excluded] = [grantor, excluded].map(|it| cluster.find_replica(it).unwrap());
        for _ in 0..100 {
            sleep(Duration::from_millis(50)).await;
            let vote = excluded.inner.log_store.get_vote().unwrap();
            assert_ne!(vote.leader_id.node_id, grantor.replica_id());
        }
    });
}
