//! A process restarts on a machine that keeps running, while another replica is down.

use std::time::Duration;

use tokio::time::sleep;

use super::availability_tests::{assert_write_succeeds, list_from_leader};
use super::cluster::Cluster;
use super::history::Violation;
use super::schedule::run_restart_schedule;
use super::tests::{check_sampled_scenario, sample_seeds};
use crate::consensus::floor::FloorMutation;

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
fn random_faults_lose_a_write_if_any_disk_passes_for_the_recorded_one() {
    let loses_write = |seed| {
        let outcome = run_restart_schedule(3, seed, Some(FloorMutation::IgnoreRecordedBounds));
        outcome.history.violations.contains_key(&Violation::LostWrite)
    };
    assert!((0..500).any(loses_write));
}

#[test]
fn a_process_restarts_beside_a_dead_replica_without_an_operator() {
    for (dead_position, restarted_position) in [(0, 1), (1, 0), (1, 2)] {
        check_sampled_scenario(3, async |cluster| {
            let indexes = list_from_leader::<3>(cluster);
            let restarted = indexes[restarted_position];
            cluster.crash_replica(indexes[dead_position]);
            for downtime_s in [0, 9] {
                cluster.kill_process(restarted);
                sleep(Duration::from_secs(downtime_s)).await;
                cluster.start_replica(restarted);
                assert_write_succeeds(cluster, restarted, 5).await;
            }
        });
    }
}

async fn assert_waits_for(cluster: &mut Cluster, restarted: usize, dead: usize) {
    cluster.start_replica(restarted);
    cluster.isolate_replicas(&[]);
    sleep(Duration::from_secs(5)).await;
    let status = cluster.find_replica(restarted).unwrap().get_status();
    assert_eq!(status.missing_replicas, [cluster.machines[dead].address.clone()]);
}

#[test]
fn a_record_that_is_over_ten_seconds_old_is_no_evidence() {
    check_sampled_scenario(3, async |cluster| {
        let [_, restarted, dead] = list_from_leader(cluster);
        cluster.crash_replica(dead);
        cluster.kill_process(restarted);
        sleep(Duration::from_secs(11)).await;
        assert_waits_for(cluster, restarted, dead).await;
    });
}

/// The two replicas save changes without the third. Then one dies, and the other returns to an
/// image of its disk, and perhaps of its memory, from which its process starts again.
#[test]
fn a_process_that_restarts_from_an_image_waits() {
    for (restores_memory, advances_clock) in [(false, true), (true, false), (true, true)] {
        check_sampled_scenario(3, async |cluster| {
            let [dead, restarted, outdated] = list_from_leader(cluster);
            let machine = &cluster.machines[restarted];
            let (image, mut memory) =
                (machine.disk.capture_image(&cluster.rng), machine.memory.copy());
            cluster.isolate_replicas(&[outdated]);
            sleep(Duration::from_secs(if advances_clock { 11 } else { 2 })).await;
            assert_write_succeeds(cluster, dead, 3).await;
            cluster.crash_replica(dead);
            assert!(cluster.replace_disk_of_process(restarted, image));
            if !advances_clock {
                memory.discard_gap();
            }
            if restores_memory {
                cluster.machines[restarted].memory = memory;
            }
            // The second start finds what the first has made of the record.
            for _ in 0..2 {
                assert_waits_for(cluster, restarted, dead).await;
                cluster.kill_process(restarted);
            }
            cluster.recover_group().await.unwrap();
            assert_write_succeeds(cluster, restarted, 3).await;
        });
    }
}
