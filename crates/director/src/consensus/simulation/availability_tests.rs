//! A connected majority makes progress while a fault lasts.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use openraft::storage::RaftStateMachine;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::cluster::Cluster;
use super::disk::DiskFault;
use super::schedule::run_distance_schedule;
use super::tests::{check_sampled_scenario, check_scenario, read_seed_range, write_through};
use crate::consensus::rpc::{LeaderRequest, RaftRequest, Request, TrafficClass};
use crate::consensus::types::EncodedCommand;

/// Returns the index of the leader, followed by those of the others.
pub(super) fn list_from_leader<const N: usize>(cluster: &Cluster) -> [usize; N] {
    let leader_index = cluster.find_leader_index().unwrap();
    std::array::from_fn(|offset| (leader_index + offset) % N)
}

pub(super) async fn assert_write_succeeds(cluster: &Cluster, index: usize, timeout_seconds: u64) {
    let write = async {
        while write_through(cluster, index).await.is_err() {
            sleep(Duration::from_millis(50)).await;
        }
    };
    let result = timeout(Duration::from_secs(timeout_seconds), write).await;
    assert!(result.is_ok(), "index={index} saved nothing within {timeout_seconds} s");
}

#[test]
fn a_leader_that_accepts_no_connections_is_replaced() {
    check_scenario(3, async |cluster| {
        let [leader, follower, _] = list_from_leader(cluster);
        cluster.block_connections(|_, destination| destination == leader);
        assert_write_succeeds(cluster, follower, 3).await;
    });
}

#[test]
fn a_leader_that_reaches_only_a_minority_does_not_prevent_an_election() {
    check_scenario(5, async |cluster| {
        let [leader, stopped, connected, ..] = list_from_leader::<5>(cluster);
        cluster.crash_replica(stopped);
        cluster.block_links(|source, destination| {
            [source, destination].contains(&leader) && ![source, destination].contains(&connected)
        });
        assert_write_succeeds(cluster, connected, 3).await;
    });
}

#[test]
fn a_follower_has_no_leader_while_it_cannot_connect_to_it() {
    check_scenario(3, async |cluster| {
        let [leader, follower, _] = list_from_leader(cluster);
        let replica = cluster.find_replica(follower).unwrap();
        let expected = replica.get_leadership();
        cluster
            .block_connections(|source, destination| (source, destination) == (follower, leader));
        sleep(Duration::from_secs(3)).await;
        assert_eq!(replica.get_leadership().leader, None);
        cluster.block_connections(|_, _| false);
        sleep(Duration::from_secs(1)).await;
        assert_eq!(replica.get_leadership(), expected);
    });
}

#[test]
fn a_follower_with_a_stalled_disk_has_no_leader() {
    check_scenario(3, async |cluster| {
        let [leader, stalled, _] = list_from_leader(cluster);
        cluster.machines[stalled].disk.inject_fault(DiskFault::Stall);
        // The follower still applies the entries that the leader sends without an acknowledgement.
        futures_util::future::join_all((0..1500).map(|_| write_through(cluster, leader))).await;
        sleep(Duration::from_secs(8)).await;
        assert_eq!(cluster.find_replica(stalled).unwrap().get_leadership().leader, None);
    });
}

#[test]
fn a_follower_that_falls_behind_has_no_leader_within_3_s() {
    check_scenario(3, async |cluster| {
        let [leader, lagging, _] = list_from_leader(cluster);
        let (replica, address) =
            (cluster.find_replica(lagging).unwrap(), cluster.machines[lagging].address.clone());
        cluster.network.state.lock().request_filter = Some(Box::new(move |_, target, request| {
            target != address
                || !matches!(
                    request.get_traffic_class(),
                    TrafficClass::Replication | TrafficClass::Bulk
                )
        }));
        assert_write_succeeds(cluster, leader, 3).await;
        sleep(Duration::from_secs(3)).await;
        assert_eq!(replica.get_leadership().leader, None);
        cluster.network.state.lock().request_filter = None;
        assert_write_succeeds(cluster, lagging, 10).await;
    });
}

#[test]
fn a_replica_restarts_beside_a_stalled_disk() {
    for (stalled_offset, restarted_offset) in [(1, 2), (0, 1), (1, 0)] {
        check_scenario(3, async |cluster| {
            let indexes = list_from_leader::<3>(cluster);
            let restarted = indexes[restarted_offset];
            cluster.machines[indexes[stalled_offset]].disk.inject_fault(DiskFault::Stall);
            assert_write_succeeds(cluster, restarted, 3).await;
            cluster.crash_replica(restarted);
            cluster.start_replica(restarted);
            assert_write_succeeds(cluster, restarted, 10).await;
        });
    }
}

#[test]
fn a_large_entry_crosses_slow_links_without_an_election() {
    check_scenario(3, async |cluster| {
        let [leader, follower, _] = list_from_leader(cluster);
        cluster.network.state.lock().bytes_per_second = Some(125_000.0);
        sleep(Duration::from_secs(1)).await;
        let replica = cluster.find_replica(leader).unwrap();
        let term = replica.get_leadership().term;
        // The first byte is the value 0, and decoding ignores the others.
        let commit = replica.commit_command(term, EncodedCommand(vec![0; 1_000_000].into()), 0);
        timeout(Duration::from_secs(10), commit).await.unwrap().unwrap();
        assert_write_succeeds(cluster, follower, 3).await;
        assert_eq!(replica.get_leadership().term, term);
    });
}

#[test]
fn heartbeats_that_a_large_entry_displaces_cause_no_election() {
    check_scenario(3, async |cluster| {
        let [leader, ..] = list_from_leader::<3>(cluster);
        cluster.network.state.lock().bytes_per_second = Some(125_000.0);
        sleep(Duration::from_secs(1)).await;
        let replica = cluster.find_replica(leader).unwrap();
        let term = replica.get_leadership().term;
        let command = EncodedCommand(vec![0; 1_000_000].into());
        let mut commit = std::pin::pin!(replica.commit_command(term, command, 0));
        timeout(Duration::from_secs(1), &mut commit).await.unwrap_err();
        cluster.network.state.lock().request_filter = Some(Box::new(|_, _, request| {
            !matches!(request, Request::Raft { request: RaftRequest::Heartbeat(_), .. })
        }));
        timeout(Duration::from_secs(2), &mut commit).await.unwrap_err();
        cluster.network.state.lock().request_filter = None;
        timeout(Duration::from_secs(10), commit).await.unwrap().unwrap();
        assert_write_succeeds(cluster, leader, 15).await;
        assert_eq!(replica.get_leadership().term, term);
    });
}

#[test]
fn a_queue_that_a_catch_up_fills_does_not_count_as_distance() {
    check_scenario(3, async |cluster| {
        let [leader, lagging, failed] = list_from_leader(cluster);
        let replica = cluster.find_replica(leader).unwrap();
        cluster.isolate_replicas(&[lagging]);
        cluster.stop_clients.cancel();
        assert_write_succeeds(cluster, leader, 3).await;
        cluster.crash_replica(failed);
        // The entries are still on their way, and delay all other requests.
        cluster.network.state.lock().request_filter = Some(Box::new(|_, _, request| {
            !matches!(request.get_traffic_class(), TrafficClass::Replication | TrafficClass::Bulk)
        }));
        cluster.network.state.lock().latency = Some(Duration::from_millis(195));
        cluster.isolate_replicas(&[]);
        sleep(Duration::from_secs(12)).await;
        assert_eq!(replica.get_timeout_factor(), 1);
    });
}

#[test]
fn a_failed_leader_is_replaced_with_round_trips_below_the_lease() {
    for latency_ms in [95, 145] {
        check_scenario(3, async |cluster| {
            cluster.network.state.lock().latency = Some(Duration::from_millis(latency_ms));
            sleep(Duration::from_secs(3)).await;
            let [leader, follower, _] = list_from_leader(cluster);
            cluster.crash_replica(leader);
            assert_write_succeeds(cluster, follower, 15).await;
        });
    }
}

#[test]
fn lost_requests_delay_the_recovery_from_a_power_loss_by_less_than_their_timeouts() {
    check_scenario(3, async |cluster| {
        let mut counts = HashMap::new();
        cluster.network.state.lock().request_filter =
            Some(Box::new(move |source, destination, request| {
                let step = match request {
                    Request::InspectStorage | Request::PrepareStart { .. } => "poll",
                    Request::Leader(LeaderRequest::Join { .. }) => "join",
                    Request::Leader(LeaderRequest::GetReadIndex) => "read",
                    _ => return true,
                };
                let count = counts.entry(format!("{source} {destination} {step}")).or_insert(0);
                *count += 1;
                *count > 2
            }));
        cluster.stop_clients.cancel();
        (0..3).for_each(|index| cluster.crash_replica(index));
        let elapsed = cluster.recover_group().await.unwrap();
        assert!(elapsed < Duration::from_secs(5), "elapsed={elapsed:?}");
    });
}

#[test]
fn reads_and_restarts_succeed_with_a_round_trip_of_300_ms() {
    check_scenario(3, async |cluster| {
        cluster.network.state.lock().latency = Some(Duration::from_millis(145));
        sleep(Duration::from_secs(3)).await;
        for index in (0..3).cycle().take(30) {
            let replica = cluster.find_replica(index).unwrap();
            let started_at = Instant::now();
            assert_eq!(replica.read_linearizable(|_| ()).await, Ok(()), "index={index}");
            // The leader waits for the heartbeat in flight, and then for its own.
            let is_slow = started_at.elapsed() > Duration::from_millis(700);
            assert!(!(is_slow && replica.get_leadership().is_leader), "index={index}");
        }
        let [_, follower, _] = list_from_leader(cluster);
        cluster.crash_replica(follower);
        let elapsed = cluster.recover_group().await.unwrap();
        assert!(elapsed < Duration::from_secs(10), "elapsed={elapsed:?}");
    });
}

#[test]
fn each_write_through_a_follower_succeeds_with_a_round_trip_of_300_ms() {
    check_scenario(3, async |cluster| {
        cluster.stop_clients.cancel();
        cluster.network.state.lock().latency = Some(Duration::from_millis(145));
        sleep(Duration::from_secs(3)).await;
        let [_, follower, _] = list_from_leader(cluster);
        for _ in 0..10 {
            assert_eq!(write_through(cluster, follower).await.map(drop), Ok(()));
            cluster.rng.sleep_up_to(1000).await;
        }
    });
}

#[test]
fn a_majority_with_a_round_trip_of_400_or_500_ms_saves_reads_and_recovers() {
    for latency_ms in [195, 250] {
        check_scenario(3, async |cluster| {
            let [leader, ..] = list_from_leader::<3>(cluster);
            cluster.network.state.lock().latency = Some(Duration::from_millis(latency_ms));
            sleep(Duration::from_secs(3)).await;
            assert_write_succeeds(cluster, leader, 30).await;
            cluster.recover_group().await.unwrap();
            for index in (0..3).cycle().take(9) {
                assert_eq!(write_through(cluster, index).await.map(drop), Ok(()));
                let replica = cluster.find_replica(index).unwrap();
                assert_eq!(replica.read_linearizable(|_| ()).await, Ok(()));
            }
            let [leader, follower, _] = list_from_leader(cluster);
            cluster.crash_replica(leader);
            assert_write_succeeds(cluster, follower, 15).await;
            (0..3).for_each(|index| cluster.crash_replica(index));
            cluster.recover_group().await.unwrap();

            cluster.network.state.lock().latency = None;
            sleep(Duration::from_secs(5)).await;
            let [leader, follower, _] = list_from_leader(cluster);
            cluster.crash_replica(leader);
            assert_write_succeeds(cluster, follower, 2).await;
        });
    }
}

#[test]
fn random_faults_lose_no_write_while_the_round_trip_changes() {
    for seed in read_seed_range() {
        let violations = run_distance_schedule(seed).history.violations;
        assert!(violations.is_empty(), "seed={seed} violations={violations:?}");
    }
}

/// Makes the links of the leader drop full-size packets. Returns the index of a follower.
async fn send_entry_into_black_hole(cluster: &Cluster, byte_count: usize) -> usize {
    let [leader, follower, _] = list_from_leader(cluster);
    let address = cluster.machines[leader].address.clone();
    cluster.network.state.lock().bytes_per_second = Some(1e8);
    cluster.network.state.lock().black_hole_address = Some(address);
    let replica = cluster.find_replica(leader).unwrap();
    let command = EncodedCommand(vec![0; byte_count].into());
    let commit = replica.commit_command(replica.get_leadership().term, command, 0);
    timeout(Duration::from_millis(200), commit).await.unwrap_err();
    follower
}

#[test]
fn a_leader_whose_full_size_packets_are_dropped_is_replaced() {
    for byte_count in [2000, 1_000_000] {
        check_scenario(3, async |cluster| {
            let follower = send_entry_into_black_hole(cluster, byte_count).await;
            assert_write_succeeds(cluster, follower, 5).await;
        });
    }
}

#[test]
fn a_leader_sends_no_heartbeat_between_failed_probes() {
    check_heartbeats_stop(1_000_000);
}

/// The append times out before its probe does.
#[test]
fn a_leader_sends_no_heartbeat_between_timeouts_of_a_small_entry() {
    check_heartbeats_stop(2000);
}

fn check_heartbeats_stop(byte_count: usize) {
    check_scenario(3, async |cluster| {
        // Without votes the leader stays, as it does when the followers miss their chance to elect.
        let heartbeat_times = Arc::new(Mutex::new(Vec::new()));
        let times = heartbeat_times.clone();
        cluster.network.state.lock().request_filter = Some(Box::new(move |_, _, request| {
            let Request::Raft { request, .. } = request else { return true };
            if matches!(request, RaftRequest::Heartbeat(_)) {
                times.lock().push(Instant::now());
            }
            !matches!(request, RaftRequest::PreVote(_))
        }));
        send_entry_into_black_hole(cluster, byte_count).await;
        sleep(Duration::from_secs(2)).await;
        assert!(!std::mem::take(&mut *heartbeat_times.lock()).is_empty());
        sleep(Duration::from_secs(10)).await;
        assert_eq!(heartbeat_times.lock().len(), 0);
        cluster.network.state.lock().black_hole_address = None;
        cluster.network.state.lock().request_filter = None;
    });
}

#[test]
fn a_group_with_one_distant_replica_saves_changes_when_a_near_one_stops() {
    check_scenario(3, async |cluster| {
        let [first, second, distant] = list_from_leader(cluster);
        let address = cluster.machines[distant].address.clone();
        cluster.network.state.lock().distant_replica = Some((address, Duration::from_millis(200)));
        for _ in 0..40 {
            assert_write_succeeds(cluster, first, 1).await;
            sleep(Duration::from_millis(300)).await;
        }
        let leader = cluster.find_leader_index().unwrap();
        let near = if leader == second { first } else { second };
        cluster.crash_replica(near);
        for _ in 0..30 {
            assert_write_succeeds(cluster, leader, 3).await;
            sleep(Duration::from_millis(300)).await;
        }
    });
}

#[test]
fn a_repeated_large_command_does_not_keep_a_distant_majority_from_adapting() {
    check_scenario(3, async |cluster| {
        let [leader, near, distant] = list_from_leader(cluster);
        let address = cluster.machines[distant].address.clone();
        cluster.network.state.lock().distant_replica = Some((address, Duration::from_millis(200)));
        cluster.crash_replica(near);
        sleep(Duration::from_secs(1)).await;
        let replica = cluster.find_replica(leader).unwrap();
        let repeat_command = async {
            while replica.get_timeout_factor() == 1 {
                let command = EncodedCommand(vec![0; 300_000].into());
                replica
                    .commit_command(replica.get_leadership().term, command, 0)
                    .await
                    .unwrap_err();
                sleep(Duration::from_millis(100)).await;
            }
        };
        timeout(Duration::from_secs(15), repeat_command).await.expect("the timeouts adapt");
        assert_write_succeeds(cluster, leader, 15).await;
    });
}

/// The delay stands in for the handshakes and the slow start of a new connection.
#[test]
fn an_append_to_a_distant_replica_may_take_nine_round_trips() {
    check_scenario(3, async |cluster| {
        cluster.stop_clients.cancel();
        let [leader, _, distant] = list_from_leader(cluster);
        let address = cluster.machines[distant].address.clone();
        let latency = Duration::from_millis(220);
        cluster.network.state.lock().distant_replica = Some((address.clone(), latency));
        sleep(Duration::from_secs(2)).await;
        let attempt_count = Arc::new(Mutex::new(0));
        let count = attempt_count.clone();
        cluster.network.state.lock().append_delay = Some(16 * latency);
        cluster.network.state.lock().request_filter = Some(Box::new(move |_, target, request| {
            if let Request::Raft { request: RaftRequest::AppendEntries(append), .. } = request {
                *count.lock() += usize::from(!append.entries.is_empty() && target == address);
            }
            true
        }));
        let replica = cluster.find_replica(leader).unwrap();
        let command = EncodedCommand(vec![0; 110_000].into());
        let commit = replica.commit_command(replica.get_leadership().term, command, 0);
        timeout(Duration::from_secs(4), commit).await.ok();
        assert_eq!(*attempt_count.lock(), 1);
    });
}

#[test]
fn a_follower_keeps_its_leader_while_it_forwards_commands_over_a_slow_link() {
    for (command_count, byte_count) in [(1, 250_000), (6, 60_000)] {
        check_scenario(3, async |cluster| {
            let [leader, follower, _] = list_from_leader(cluster);
            cluster.network.state.lock().bytes_per_second = Some(125_000.0);
            let replica = cluster.find_replica(follower).unwrap();
            let command = EncodedCommand(vec![0; byte_count].into());
            for _ in 0..command_count {
                let request = Request::Leader(LeaderRequest::Propose {
                    command: command.clone(),
                    queue_id: 0,
                });
                drop(
                    replica
                        .inner
                        .transport
                        .send_request(&cluster.machines[leader].address, request),
                );
            }
            let mut leadership = replica.watch_leadership();
            let loss = leadership.wait_for(|current| current.leader.is_none());
            assert!(
                timeout(Duration::from_secs(8), loss).await.is_err(),
                "byte_count={byte_count}"
            );
        });
    }
}

#[test]
fn a_long_replay_time_causes_no_snapshot_during_a_transfer() {
    check_scenario(3, async |cluster| {
        cluster.stop_clients.cancel();
        sleep(Duration::from_secs(3)).await;
        let mut state_machine = cluster.find_replica(0).unwrap().inner.state_machine.clone();
        let open_snapshot = state_machine.get_current_snapshot().await.unwrap().unwrap();
        state_machine.set_replay_time(Duration::from_secs(60));
        sleep(Duration::from_secs(3)).await;
        assert_ne!(state_machine.get_snapshot_times().replay_time, Duration::ZERO);
        drop(open_snapshot);
        sleep(Duration::from_secs(3)).await;
        assert_eq!(state_machine.get_snapshot_times().replay_time, Duration::ZERO);
    });
}

#[test]
fn the_backlog_of_a_leader_is_bounded_while_its_entries_do_not_arrive() {
    check_sampled_scenario(3, async |cluster| {
        let [leader, follower, _] = list_from_leader(cluster);
        let replica = cluster.find_replica(leader).unwrap();
        cluster.network.state.lock().request_filter = Some(Box::new(|_, _, request| {
            request.get_traffic_class() != TrafficClass::Replication
        }));
        for _ in 0..3 {
            let results = join_all((0..600).map(|_| write_through(cluster, leader))).await;
            assert!(results.iter().all(Result::is_err));
        }
        let status = replica.get_status();
        let entry_count = status.last_log_index.unwrap() - status.applied_index.unwrap();
        assert_eq!(entry_count, 1024);
        cluster.network.state.lock().request_filter = None;
        assert_write_succeeds(cluster, follower, 5).await;
    });
}

#[test]
fn a_leader_that_cannot_apply_an_entry_is_replaced() {
    check_sampled_scenario(3, async |cluster| {
        let [leader, follower, _] = list_from_leader(cluster);
        let replica = cluster.find_replica(leader).unwrap();
        // A large entry is applied by a job of the disk, which stalls once the entry is in the log.
        cluster.network.state.lock().append_delay = Some(Duration::from_millis(200));
        let command = EncodedCommand(vec![0; 300_000].into());
        let commit = replica.commit_command(replica.get_leadership().term, command, 0);
        timeout(Duration::from_millis(100), commit).await.unwrap_err();
        cluster.machines[leader].disk.inject_fault(DiskFault::Stall);
        cluster.network.state.lock().append_delay = None;
        assert_write_succeeds(cluster, follower, 8).await;
    });
}
