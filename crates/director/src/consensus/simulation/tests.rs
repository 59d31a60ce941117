use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::cluster::Cluster;
use super::disk::{DiskFault, DiskImage, SimulatedDisk};
use super::history::{Violation, write_value};
use super::run_with_virtual_time;
use super::schedule::run_schedule;
use crate::consensus::floor::FloorMutation;
use crate::consensus::{ConsensusError, ReplicaRole};

/// Returns the seeds in `TRACKMESH_SEEDS=START..END`, by default `0..12`.
pub(super) fn read_seed_range() -> std::ops::Range<u64> {
    let filter =
        tracing_subscriber::EnvFilter::try_from_default_env().unwrap_or_else(|_| "off".into());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .without_time()
        .with_test_writer()
        .try_init()
        .ok();
    let range = std::env::var("TRACKMESH_SEEDS").unwrap_or_else(|_| "0..12".to_owned());
    let (start, end) = range.split_once("..").expect("TRACKMESH_SEEDS has the form START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

fn check_schedules(replica_count: usize, seeds: impl Iterator<Item = u64>) {
    let mut failures = BTreeMap::new();
    for seed in seeds {
        let outcome = run_schedule(replica_count, seed, None);
        println!(
            "replica_count={replica_count} seed={seed} acknowledged_writes={} max_recovery_ms={} violations={:?}",
            outcome.history.acknowledged.len(),
            outcome.max_recovery_time.as_millis(),
            outcome.history.violations.keys(),
        );
        if !outcome.history.violations.is_empty() {
            failures.insert(seed, outcome.history.violations);
        }
    }
    assert!(failures.is_empty(), "replica_count={replica_count}, by seed: {failures:#?}");
}

/// Runs `scenario` on a ready group of 3 that has acknowledged writes, and checks the history.
fn run_scenario(seed: u64, scenario: impl AsyncFnOnce(&mut Cluster)) {
    run_scenario_with_replicas(3, seed, scenario);
}

/// Runs `scenario` once for each seed, with no faults but its own.
pub(super) fn check_scenario(replica_count: usize, scenario: impl AsyncFn(&mut Cluster)) {
    check_seeds(read_seed_range(), replica_count, scenario);
}

/// As [`check_scenario`], for a costly `scenario`.
pub(super) fn check_sampled_scenario(replica_count: usize, scenario: impl AsyncFn(&mut Cluster)) {
    check_seeds(sample_seeds(), replica_count, scenario);
}

pub(super) fn sample_seeds() -> impl Iterator<Item = u64> {
    read_seed_range().step_by(6)
}

fn check_seeds(
    seeds: impl Iterator<Item = u64>,
    replica_count: usize,
    scenario: impl AsyncFn(&mut Cluster),
) {
    for seed in seeds {
        run_scenario_with_replicas(replica_count, seed, async |cluster| {
            println!("seed={seed}");
            cluster.rng.disable_outliers();
            sleep(Duration::from_secs(3)).await;
            scenario(cluster).await;
        });
    }
}

fn run_scenario_with_replicas(
    replica_count: usize,
    seed: u64,
    scenario: impl AsyncFnOnce(&mut Cluster),
) {
    run_with_virtual_time(seed, async {
        let mut cluster = Cluster::start_group(replica_count, seed).await;
        while cluster.history.lock().acknowledged.len() < 10
            || cluster.find_leader_index().is_none()
        {
            sleep(Duration::from_millis(100)).await;
        }
        scenario(&mut cluster).await;
        assert_eq!(cluster.history.lock().violations, BTreeMap::new(), "seed={seed}");
    });
}

pub(super) async fn write_through(
    cluster: &Cluster,
    index: usize,
) -> Result<usize, ConsensusError> {
    write_value(&cluster.find_replica(index).unwrap(), &cluster.history).await
}

#[test]
fn random_faults_lose_no_write_with_three_replicas() {
    // `journal/startup-floor.md` describes the deadlocks that the additional seeds found.
    check_schedules(3, read_seed_range().chain([106, 2950, 2959]));
}

#[test]
fn random_faults_lose_no_write_with_five_replicas() {
    check_schedules(5, read_seed_range());
}

#[test]
fn random_faults_lose_a_write_without_the_floor() {
    for replica_count in [3, 5] {
        for mutation in [FloorMutation::SkipFloor, FloorMutation::IgnoreLogId] {
            let first_failing_seed = (0..500).find(|seed| {
                let outcome = run_schedule(replica_count, *seed, Some(mutation));
                outcome.history.violations.contains_key(&Violation::LostWrite)
            });
            println!(
                "replica_count={replica_count} {mutation:?} first_failing_seed={first_failing_seed:?}"
            );
            assert!(first_failing_seed.is_some());
        }
    }
}

#[test]
#[cfg_attr(not(tokio_unstable), ignore = "requires RUSTFLAGS=\"--cfg tokio_unstable\"")]
fn one_seed_gives_one_history() {
    for seed in read_seed_range() {
        assert!(run_schedule(3, seed, None) == run_schedule(3, seed, None), "seed={seed}");
    }
}

#[test]
fn new_leader_is_elected_within_one_second_of_a_silent_failure() {
    for seed in read_seed_range() {
        run_scenario(seed, async |cluster| {
            cluster.rng.disable_outliers();
            sleep(Duration::from_secs(3)).await;
            let leader_index = cluster.find_leader_index().unwrap();
            cluster.isolate_replicas(&[leader_index]);
            cluster.crash_replica(leader_index);
            let start_time = Instant::now();
            while cluster.find_leader_index().is_none() {
                assert!(start_time.elapsed() < Duration::from_secs(1), "seed={seed}");
                sleep(Duration::from_millis(5)).await;
            }
        });
    }
}

#[test]
fn group_recovers_within_five_seconds_of_a_full_power_loss() {
    for seed in read_seed_range() {
        run_scenario(seed, async |cluster| {
            (0..3).for_each(|index| cluster.crash_replica(index));
            let elapsed = cluster.recover_group().await.unwrap();
            assert!(elapsed < Duration::from_secs(5), "seed={seed}: elapsed={elapsed:?}");
        });
    }
}

#[test]
fn write_is_not_acknowledged_when_both_followers_have_full_disks() {
    run_scenario(0, async |cluster| {
        let leader_index = cluster.find_leader_index().unwrap();
        let follower_indexes = [(leader_index + 1) % 3, (leader_index + 2) % 3];
        for index in follower_indexes {
            cluster.machines[index].disk.inject_fault(DiskFault::Full);
        }
        assert!(matches!(
            write_through(cluster, leader_index).await,
            Err(ConsensusError::Indeterminate(_))
        ));
        assert!(follower_indexes.iter().all(|index| cluster.find_replica(*index).is_none()));
        cluster.recover_group().await.unwrap();
    });
}

#[test]
fn group_is_not_initialized_again_when_every_disk_is_empty() {
    run_scenario(0, async |cluster| {
        for index in 0..3 {
            cluster.crash_replica(index);
            cluster.machines[index].disk = SimulatedDisk::from_image(DiskImage::default());
        }
        assert!(cluster.recover_group().await.is_err());
        let error = write_through(cluster, 0).await.unwrap_err();
        assert!(error.to_string().contains("has no leader"), "{error}");
    });
}

#[test]
fn restarted_replica_waits_for_a_missing_voter_until_its_disk_is_trusted() {
    run_scenario(0, async |cluster| {
        cluster.crash_replica(1);
        cluster.crash_replica(2);
        cluster.start_replica(1);
        sleep(Duration::from_secs(10)).await;
        let replica = cluster.find_replica(1).unwrap();
        assert_eq!(replica.get_status().role, ReplicaRole::Starting);
        assert_eq!(replica.get_status().missing_replicas, ["replica-2"]);
        assert!(cluster.find_replica(0).unwrap().trust_disk().is_err());

        replica.trust_disk().unwrap();
        sleep(Duration::from_secs(5)).await;
        assert!(replica.get_leadership().is_ready);
    });
}
