//! Membership changes, and disks from before them.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::sleep;

use super::availability_tests::{assert_write_succeeds, list_from_leader};
use super::cluster::{Cluster, GROUP_ID};
use super::disk::{DiskFault, DiskImage, SimulatedDisk};
use super::history::Violation;
use super::schedule::{repeat_until_accepted, run_growth_schedule};
use super::tests::{check_scenario, read_seed_range, write_through};
use super::value_list::ValueList;
use crate::consensus::rpc::{LeaderRequest, RaftRequest, Request};
use crate::consensus::{ConsensusError, ReplicaId};

/// Returns the disk of the machine, whose group file stays as it is now.
fn capture_machine(cluster: &mut Cluster, index: usize) -> DiskImage {
    cluster.machines[index].seed_addresses = Some(cluster.list_addresses());
    cluster.machines[index].disk.capture_image(&cluster.rng)
}

/// Forgets the history, in which a replica has served a state that the group then discarded.
fn assert_stopped_as_diverged(cluster: &Cluster, index: usize) {
    let violations = std::mem::take(&mut *cluster.history.lock()).violations;
    assert!(cluster.find_replica(index).is_none(), "index={index} still runs");
    assert!(violations[&Violation::UnexpectedExit].contains("diverged"), "{violations:?}");
}

#[test]
fn random_faults_lose_no_write_after_the_group_grew() {
    for seed in read_seed_range() {
        assert_eq!(run_growth_schedule(seed).history.violations, BTreeMap::new(), "seed={seed}");
    }
}

#[test]
fn a_disk_from_before_the_growth_waits_for_the_replicas_in_the_group_file() {
    check_scenario(1, async |cluster| {
        let image = cluster.machines[0].disk.capture_image(&cluster.rng);
        cluster.grow_group(3).await;
        assert_write_succeeds(cluster, 1, 3).await;
        cluster.isolate_replicas(&[0]);
        assert!(cluster.replace_disk(0, image));
        cluster.start_replica(0);
        sleep(Duration::from_secs(30)).await;
        assert!(write_through(cluster, 0).await.is_err());
        cluster.recover_group().await.unwrap();
    });
}

#[test]
fn a_machine_from_before_the_growth_learns_of_the_replicas_that_run() {
    check_scenario(1, async |cluster| {
        let image = capture_machine(cluster, 0);
        cluster.grow_group(3).await;
        cluster.crash_replica(0);
        assert_write_succeeds(cluster, 1, 5).await;
        assert!(cluster.replace_disk(0, image));
        // The first connection attempt of the others ran while the machine was down.
        cluster.isolate_replicas(&[0]);
        cluster.start_replica(0);
        sleep(Duration::from_secs(1)).await;
        cluster.recover_group().await.unwrap();
        assert_write_succeeds(cluster, 0, 3).await;
    });
}

#[test]
fn one_current_group_file_keeps_three_outdated_replicas_of_five_waiting() {
    check_scenario(3, async |cluster| {
        let images = [0, 1].map(|index| capture_machine(cluster, index));
        cluster.crash_replica(2);
        cluster.grow_group(5).await;
        assert_write_succeeds(cluster, 0, 3).await;
        (0..5).for_each(|index| cluster.crash_replica(index));
        for (index, image) in images.into_iter().enumerate() {
            assert!(cluster.replace_disk(index, image));
        }
        (0..3).for_each(|index| cluster.start_replica(index));
        sleep(Duration::from_secs(10)).await;
        cluster.recover_group().await.unwrap();
    });
}

#[test]
fn group_files_that_list_a_replaced_machine_do_not_block_a_restart() {
    check_scenario(3, async |cluster| {
        (0..3).for_each(|index| drop(capture_machine(cluster, index)));
        assert!(cluster.replace_disk(2, DiskImage::default()));
        let address = "replacement".to_owned();
        let replaced_address =
            Some(std::mem::replace(&mut cluster.machines[2].address, address.clone()));
        cluster.start_replica(2);
        let request = LeaderRequest::AddReplica { address, replaced_address };
        repeat_until_accepted(cluster.create_operator_transport(), request).await;
        (0..3).for_each(|index| cluster.crash_replica(index));
        (0..3).for_each(|index| cluster.start_replica(index));
        assert_write_succeeds(cluster, 2, 5).await;
    });
}

/// Returns a machine to a block-level image from before the growth, and cuts it off for 10 s.
async fn isolate_former_sole_voter(cluster: &mut Cluster) {
    let image = capture_machine(cluster, 0);
    // The rolled-back replica would lead in the same term as after this restart.
    cluster.crash_replica(0);
    cluster.recover_group().await.unwrap();
    cluster.grow_group(3).await;
    assert_write_succeeds(cluster, 1, 3).await;
    cluster.isolate_replicas(&[0]);
    assert!(cluster.replace_disk(0, image));
    // An announcement that is still in flight would reveal the rollback.
    sleep(Duration::from_secs(1)).await;
    cluster.start_replica(0);
    sleep(Duration::from_secs(10)).await;
}

#[test]
fn a_group_of_one_neither_grows_nor_moves() {
    check_scenario(1, async |cluster| {
        cluster.machines.push(Default::default());
        cluster.machines[1].address = "replica-1".to_owned();
        cluster.start_replica(1);
        let replica = cluster.find_replica(0).unwrap();
        for replaced_address in [None, Some("replica-0")] {
            let error = replica.add_replica("replica-1", replaced_address).await.unwrap_err();
            assert!(error.to_string().contains("cannot join a group of one"), "{error}");
        }
        assert_eq!(replica.get_status().members.len(), 1);
    });
}

/// Grows the group to five while the third replica is down. After a power loss the first three
/// machines return, two of them with their images from before the growth.
async fn restart_earlier_members(cluster: &mut Cluster) {
    let [first_image, second_image, _] = [0, 1, 2].map(|index| capture_machine(cluster, index));
    cluster.crash_replica(2);
    cluster.grow_group(5).await;
    assert_write_succeeds(cluster, 0, 3).await;
    (0..5).for_each(|index| cluster.crash_replica(index));
    assert!(cluster.replace_disk(0, first_image) && cluster.replace_disk(1, second_image));
    // An announcement that is still in flight would reveal the rollback.
    sleep(Duration::from_secs(1)).await;
    (0..3).for_each(|index| cluster.start_replica(index));
    sleep(Duration::from_secs(10)).await;
}

#[test]
fn later_members_stop_when_all_earlier_ones_have_formed_their_group_again() {
    check_scenario(3, async |cluster| {
        restart_earlier_members(cluster).await;
        (3..5).for_each(|index| cluster.start_replica(index));
        sleep(Duration::from_secs(3)).await;
        assert!(cluster.find_replica(3).is_none());
        assert_stopped_as_diverged(cluster, 4);
        assert!(cluster.find_leader_index().is_some());
    });
}

/// Removes the `leader` of a group of two, as earlier releases allowed.
async fn shrink_group_to_one(
    cluster: &Cluster,
    leader: usize,
    follower: usize,
) -> Result<(), ConsensusError> {
    let [leader, follower] = [leader, follower].map(|index| cluster.find_replica(index).unwrap());
    leader.replace_voters([follower.replica_id()].into(), [leader.replica_id()].into()).await
}

#[test]
fn a_removed_sole_voter_that_returns_from_an_image_stops_when_a_host_names_the_later_voters() {
    check_scenario(1, async |cluster| {
        let image = capture_machine(cluster, 0);
        cluster.grow_group(2).await;
        shrink_group_to_one(cluster, 0, 1).await.unwrap();
        assert_write_succeeds(cluster, 1, 5).await;
        cluster.crash_replica(0);
        cluster.machines[0].disk = SimulatedDisk::from_image(image);
        sleep(Duration::from_secs(1)).await;
        cluster.start_replica(0);
        sleep(Duration::from_secs(10)).await;
        let committed = cluster.find_replica(1).unwrap().get_committed_membership();
        assert!(cluster.find_replica(0).unwrap().observe_host_membership(&committed));
        sleep(Duration::from_secs(1)).await;
        assert_stopped_as_diverged(cluster, 0);
    });
}

#[test]
fn a_host_does_not_stop_a_rolled_back_group_whose_later_voters_are_gone() {
    check_scenario(1, async |cluster| {
        let image = capture_machine(cluster, 0);
        cluster.grow_group(3).await;
        let committed = cluster.find_replica(0).unwrap().get_committed_membership();
        (0..3).for_each(|index| cluster.crash_replica(index));
        cluster.machines[0].disk = SimulatedDisk::from_image(image);
        sleep(Duration::from_secs(1)).await;
        cluster.start_replica(0);
        assert!(cluster.find_replica(0).unwrap().observe_host_membership(&committed));
        sleep(Duration::from_secs(10)).await;
        assert!(cluster.find_replica(0).is_some_and(|replica| replica.get_leadership().is_leader));
        // The rollback of the only remaining disk has lost writes.
        cluster.history.lock().violations.clear();
    });
}

/// The snapshot is of the replica at `position` in [`list_from_leader`]. The other of the first two
/// fails after they have saved changes without the third.
async fn resume_memory_snapshot(cluster: &mut Cluster, position: usize, advances_clock: bool) {
    let [leader, follower, outdated] = list_from_leader(cluster);
    let (resumed, failed) = [(leader, follower), (follower, leader)][position];
    let image = cluster.machines[resumed].disk.capture_image(&cluster.rng);
    let mut clock = cluster.find_replica(resumed).unwrap().inner.continuity.state.lock().clone();
    cluster.isolate_replicas(&[outdated]);
    for _ in 0..10 {
        assert_write_succeeds(cluster, leader, 3).await;
    }
    sleep(Duration::from_secs(if advances_clock { 10 } else { 1 })).await;
    cluster.crash_replica(failed);
    assert!(cluster.replace_disk(resumed, image));
    if !advances_clock {
        clock.discard_gap();
    }
    cluster.machines[resumed].resumed_clock = Some(clock);
    cluster.start_replica(resumed);
    cluster.isolate_replicas(&[]);
    sleep(Duration::from_secs(10)).await;
    let status = cluster.find_replica(resumed).unwrap().get_status();
    assert_eq!(status.missing_replicas, [cluster.machines[failed].address.clone()]);
    cluster.recover_group().await.unwrap();
    assert_write_succeeds(cluster, resumed, 3).await;
}

#[test]
fn a_replica_that_resumes_from_a_memory_snapshot_repeats_its_floor() {
    for (position, advances_clock) in [(0, false), (0, true), (1, false), (1, true)] {
        check_scenario(3, async |cluster| {
            resume_memory_snapshot(cluster, position, advances_clock).await
        });
    }
}

#[test]
fn a_leader_that_loses_time_rejoins_without_losing_a_write() {
    check_scenario(3, async |cluster| {
        for _ in 0..3 {
            let [leader, ..] = list_from_leader::<3>(cluster);
            let replica = cluster.find_replica(leader).unwrap();
            let mut clock = replica.inner.continuity.state.lock().clone();
            sleep(Duration::from_secs(1)).await;
            clock.discard_gap();
            *replica.inner.continuity.state.lock() = clock;
            replica.watch_leadership().wait_for(|leadership| !leadership.is_ready).await.unwrap();
            cluster.recover_group().await.unwrap();
            assert_write_succeeds(cluster, leader, 3).await;
        }
    });
}

#[test]
fn a_former_sole_voter_that_led_alone_stops_when_the_others_reach_it() {
    for restarts_others in [false, true] {
        check_scenario(1, async |cluster| {
            isolate_former_sole_voter(cluster).await;
            let expected = cluster.find_replica(1).unwrap().read_local(Clone::clone);
            for index in [1, 2].into_iter().filter(|_| restarts_others) {
                cluster.crash_replica(index);
                cluster.start_replica(index);
            }
            cluster.isolate_replicas(&[]);
            sleep(Duration::from_secs(1)).await;
            assert_stopped_as_diverged(cluster, 0);
            assert!(cluster.replace_disk(0, DiskImage::default()));
            cluster.recover_group().await.unwrap();
            let actual = cluster.find_replica(0).unwrap().read_local(Clone::clone);
            assert!(actual.0.starts_with(&expected.0));
        });
    }
}

#[test]
fn a_replica_stops_when_a_wrongly_trusted_disk_replaces_its_applied_entries() {
    check_scenario(3, async |cluster| {
        let [leader, rolled_back, outdated] = list_from_leader(cluster);
        let image = cluster.machines[rolled_back].disk.capture_image(&cluster.rng);
        cluster.isolate_replicas(&[outdated]);
        cluster.stop_clients.cancel();
        for _ in 0..10 {
            assert_write_succeeds(cluster, leader, 3).await;
        }
        cluster.isolate_replicas(&[leader]);
        assert!(cluster.replace_disk(rolled_back, image));
        cluster.start_replica(rolled_back);
        sleep(Duration::from_secs(2)).await;
        cluster.find_replica(rolled_back).unwrap().trust_disk().unwrap();
        assert_write_succeeds(cluster, outdated, 10).await;
        cluster.isolate_replicas(&[]);
        sleep(Duration::from_secs(3)).await;
        assert_stopped_as_diverged(cluster, leader);
        let disk =
            SimulatedDisk::from_image(cluster.machines[leader].disk.capture_image(&cluster.rng));
        let stores =
            disk.open_databases(&cluster.rng).load_stores::<ValueList>(GROUP_ID, ReplicaId(0));
        assert!(stores.err().unwrap().to_string().contains("diverged"));
    });
}

#[test]
fn no_membership_change_leaves_the_voters_without_a_working_majority() {
    for is_stalled in [false, true] {
        check_scenario(3, async |cluster| {
            let [leader, follower, failed] = list_from_leader(cluster);
            match is_stalled {
                true => cluster.machines[failed].disk.inject_fault(DiskFault::Stall),
                false => cluster.crash_replica(failed),
            }
            let (replica, addresses) =
                (cluster.find_replica(leader).unwrap(), cluster.list_addresses());
            for result in [
                replica.add_replica(&addresses[leader], Some(&addresses[follower])).await.map(drop),
                replica.remove_replica(&addresses[follower]).await,
            ] {
                assert!(
                    matches!(&result, Err(ConsensusError::Unavailable(cause)) if cause.contains("not a majority")),
                    "result={result:?}"
                );
            }
            assert_write_succeeds(cluster, follower, 1).await;
        });
    }
}

#[test]
fn a_replica_that_advertises_the_address_of_another_is_not_admitted() {
    check_scenario(3, async |cluster| {
        let [leader, follower, _] = list_from_leader(cluster);
        let (replica, address) =
            (cluster.find_replica(leader).unwrap(), &cluster.machines[follower].address);
        replica.admit_returning_replica(ReplicaId(1), address).await.unwrap_err();
        assert_eq!(replica.get_status().members.len(), 3);
    });
}

#[test]
fn a_group_that_has_not_formed_refuses_to_trust_a_disk() {
    check_scenario(3, async |cluster| {
        (0..3).for_each(|index| cluster.crash_replica(index));
        sleep(Duration::from_secs(1)).await;
        assert!(cluster.replace_disk(0, cluster.create_initial_image()));
        cluster.start_replica(0);
        sleep(Duration::from_secs(1)).await;
        let error = cluster.find_replica(0).unwrap().trust_disk().unwrap_err();
        assert!(error.to_string().contains("forms only once all"), "{error}");
    });
}

#[test]
fn a_replica_is_removed_with_a_round_trip_of_300_ms() {
    check_scenario(3, async |cluster| {
        cluster.network.state.lock().latency = Some(Duration::from_millis(145));
        sleep(Duration::from_secs(3)).await;
        let [leader, follower, _] = list_from_leader(cluster);
        let replica = cluster.find_replica(leader).unwrap();
        assert_eq!(replica.remove_replica(&cluster.machines[follower].address).await, Ok(()));
    });
}

#[test]
fn a_group_of_two_recovers_from_a_power_loss_while_its_leader_removes_itself() {
    for passed_count in 0..4 {
        check_scenario(2, async |cluster| {
            cluster.stop_clients.cancel();
            sleep(Duration::from_secs(3)).await;
            let [leader, follower] = list_from_leader(cluster);
            let mut append_count = 0;
            cluster.network.state.lock().request_filter = Some(Box::new(move |_, _, request| {
                let Request::Raft { request: RaftRequest::AppendEntries(append), .. } = request
                else {
                    return true;
                };
                append_count += append.entries.len();
                append_count <= passed_count
            }));
            shrink_group_to_one(cluster, leader, follower).await.ok();
            (0..2).for_each(|index| cluster.crash_replica(index));
            cluster.network.state.lock().request_filter = None;
            (0..2).for_each(|index| cluster.start_replica(index));
            println!("passed_count={passed_count}");
            assert_write_succeeds(cluster, follower, 10).await;
            if cluster.find_replica(follower).unwrap().get_membership().voter_ids().count() == 1 {
                cluster.crash_replica(leader);
                cluster.machines.remove(leader);
            }
        });
    }
}
