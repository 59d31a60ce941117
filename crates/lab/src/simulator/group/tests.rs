use trackmesh_checker::{Report, Rule};
use trackmesh_director_core::{CrewToken, Role};
use trackmesh_protocol::keys::Secret;

use super::*;
use crate::simulator::Simulation;
use crate::simulator::tests::{check_workload, expand_built_in, expand_text};
use crate::workload::{DRAIN_US, Workload};

/// Replica 2 misses the changes from 1 s to 3 s, and replica 1 then loses them. Only replica 0
/// holds them, and it is paused until 6 s.
const ROLLBACK_BESIDE_STALE_REPLICA: &str = r#"
    { at = "1s", duration = "2500ms", kind = "director_partition", victim.replica = 2 },
    { at = "3s", duration = "3s", kind = "director_pause", victim.replica = 0 },
    { at = "3s", duration = "500ms", kind = "director_disk_rollback", victim.replica = 1 },
"#;

/// Faults count from time 0, when replica 0 is the leader.
fn create_workload(faults: &str, seed: u64) -> Workload {
    let text = format!(
        r#"
        warm_up = "0s"
        duration = "12s"
        faults = [{faults}]
        [[sessions]]
        carries_media = false
        generator = {{ host_count = 4, change_interval = "200ms", edit_interval = "0s" }}
        "#
    );
    expand_text(&text, seed)
}

fn check_faults(faults: &str, skips_floor: bool) -> Report {
    let workload = create_workload(faults, 1);
    let mut simulation = Simulation::new(&workload, None).unwrap();
    simulation.group.skips_floor = skips_floor;
    let recording = simulation.run_until(workload.end_us + DRAIN_US).unwrap();
    trackmesh_checker::check(&recording, &workload.criteria)
}

fn assert_lost_change(report: &Report) {
    // The lost version is issued again, or a host reveals the loss and the version jumps.
    let symptoms = ["both saved as", "too few changes were submitted"];
    let mut violations = report.violations.iter().filter(|violation| violation.rule == Rule::P1);
    assert!(
        violations.any(|violation| symptoms.iter().any(|text| violation.message.contains(text))),
        "{report}"
    );
}

/// Returns the leader at each of `times_ms`.
fn list_leaders<const N: usize>(faults: &str, seed: u64, times_ms: [i64; N]) -> [Option<usize>; N] {
    let workload = create_workload(faults, seed);
    let mut simulation = Simulation::new(&workload, None).unwrap();
    times_ms.map(|time_ms| {
        simulation.run_until(time_ms * 1000).unwrap();
        simulation.group.leader.as_ref().map(|_| simulation.group.last_leader)
    })
}

#[test]
fn changes_resume_and_take_one_round_trip_when_the_leaders_region_is_cut_off_and_returns() {
    let text = r#"
        replica_count = 5
        replica_sites = [2, 1, 1, 0, 0]
        site_delays_ms = [[7, 17.5, 50], [17.5, 7, 62.5], [50, 62.5, 7]]
        faults = [{ at = "4s", duration = "5s", kind = "partition", victims = ["leader_site"] }]
        duration = "25s"
        [[sessions]]
        carries_media = false
        generator = { host_count = 6, change_interval = "200ms" }
    "#;
    let workload = expand_text(text, 1);
    let mut simulation = Simulation::new(&workload, None).unwrap();
    for (time_s, expected_site) in [(6, 0), (11, 1), (18, 0)] {
        simulation.run_until(time_s * 1_000_000).unwrap();
        assert_eq!(simulation.world.leader_site, expected_site, "time_s={time_s}");
    }
    let report = check_workload(&workload);
    assert!(report.passed, "{report}");
    assert_eq!(report.metrics.commit_latency_p50_ms, Some(39.0));
    assert!(report.metrics.changes_resume_after_fault_ms.unwrap() < 1500.0, "{report}");
}

#[test]
fn promises_hold_under_disk_faults() {
    let report = check_workload(&expand_built_in("disk-faults", 6, None, 1));
    assert!(report.passed, "{report}");
    assert_eq!(report.faults.len(), 5);
}

#[test]
fn a_rollback_loses_a_saved_change_only_without_the_floor() {
    let report = check_faults(ROLLBACK_BESIDE_STALE_REPLICA, false);
    assert!(report.passed, "{report}");
    assert_eq!(report.metrics.election_count, Some(1));
    assert_lost_change(&check_faults(ROLLBACK_BESIDE_STALE_REPLICA, true));
}

#[test]
fn only_the_replica_that_reaches_the_floor_is_elected() {
    for seed in 1..=8 {
        let leaders = list_leaders(ROLLBACK_BESIDE_STALE_REPLICA, seed, [5900, 7000]);
        assert_eq!(leaders, [None, Some(0)], "seed={seed}");
    }
}

#[test]
fn hosts_reveal_a_rollback_of_all_replicas_before_a_version_is_issued_twice() {
    let fault = r#"{ at = "3s", duration = "1s", kind = "director_disk_rollback", victim = "all_replicas" }"#;
    for seed in 1..=8 {
        let workload = create_workload(fault, seed);
        let mut simulation = Simulation::new(&workload, None).unwrap();
        let mut read_session = |time_us| {
            simulation.run_until(time_us).unwrap();
            simulation.group.replicas[0].state.list_sessions().next().unwrap().clone()
        };
        let (lost, current) = (read_session(2_990_000), read_session(9_000_000));
        let backup_version = current
            .history
            .list_after(0)
            .take_while(|change| lost.history.get(change.version) == Some(change));
        let backup_version = backup_version.last().unwrap().version;
        let next = current.history.list_after(backup_version).next().unwrap();
        assert!(backup_version < lost.manifest.version, "seed={seed}: no change was lost");
        assert!(next.version > lost.manifest.version, "seed={seed}: next={next:?}");
    }
}

#[test]
fn an_empty_replica_votes_only_after_it_has_caught_up() {
    for (second_loss, expects_leader) in [("1500ms", false), ("3s", true)] {
        let faults = format!(
            r#"
            {{ at = "1s", duration = "1s", kind = "director_disk_loss", victim.replica = 1 }},
            {{ at = "{second_loss}", duration = "1s", kind = "director_disk_loss", victim.replica = 0 }},
            "#
        );
        let [leader] = list_leaders(&faults, 1, [10_000]);
        assert_eq!(leader.is_some(), expects_leader, "second_loss={second_loss}");
    }
}

#[test]
fn full_disks_refuse_entries_and_votes() {
    let faults = r#"
        { at = "1s", duration = "5s", kind = "director_disk_full", victim.replica = 0 },
        { at = "1400ms", duration = "5s", kind = "director_disk_full", victim.replica = 1 },
    "#;
    let leaders = list_leaders(faults, 1, [900, 1400, 2100, 5900, 7500]);
    assert_eq!(leaders.map(|leader| leader.is_some()), [true, false, false, false, true]);
}

#[test]
fn an_unsynced_entry_can_survive_a_crash_but_not_a_power_loss() {
    let is_entry_committed = |kind: &str, seed| {
        let fault = format!(
            r#"{{ at = "1s", duration = "1s", kind = "{kind}", victim = "all_replicas" }}"#
        );
        let workload = create_workload(&fault, seed);
        let mut simulation = Simulation::new(&workload, None).unwrap();
        let hash = Secret("unsynced".to_owned()).compute_hash();
        let token = CrewToken { name: "unsynced".to_owned(), role: Role::Administrator };
        let action = Action::CreateToken { hash, token };
        let proposal = Proposal { action, proposer: Proposer::Leader, deadline_us: 0 };
        let time_us = 1_000_000 - COMMIT_DELAY_US / 2;
        simulation.world.schedule_at(time_us, GroupInput::Propose(proposal));
        simulation.run_until(3_000_000).unwrap();
        let group = simulation.group;
        assert!(group.leader.is_some(), "kind={kind} seed={seed}: no leader was elected");
        group.replicas[group.last_leader].state.find_token(&hash).is_some()
    };
    assert!((1..=8).any(|seed| is_entry_committed("director_crash", seed)));
    assert!(!(1..=8).any(|seed| is_entry_committed("director_power_loss", seed)));
}
