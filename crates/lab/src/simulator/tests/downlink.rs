//! Seeded sessions in which one downlink becomes slow, or another fault resembles that.

mod unused_bitrate;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use anyhow::Context;
use rand::RngExt;
use rand::seq::IndexedRandom;
use trackmesh_checker::{Event, MediaKind};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::route::estimate_wire_bitrate_bps;

use super::*;
use crate::random::{Random, derive_random};

const VICTIM: HostIndex = 1;
const FAULT_US: Range<i64> = 3_000_000..11_000_000;
const DEADLINE_US: i64 = 400_000;
const SMALL_HOST_COUNTS: [u64; 4] = [3, 4, 6, 8];
const ALL_HOST_COUNTS: [u64; 8] = [3, 4, 6, 8, 12, 12, 20, 40];

/// The load of a session, and the router queue of its hosts.
#[derive(Debug)]
struct Load {
    host_count: u64,
    video_count: u64,
    video_bps: u64,
    audio_count: u64,
    audio_bps: u64,
    queue_ms: u64,
}

impl Load {
    fn draw(random: &mut Random, host_counts: &[u64]) -> Self {
        let mut choose_value = |values: &[u64]| *values.choose(random).unwrap();
        let host_count = choose_value(host_counts);
        Self {
            host_count,
            video_count: choose_value(&[2, 5, 11]).min(host_count - 1),
            video_bps: choose_value(&[120_000, 300_000, 900_000, 2_500_000]),
            audio_count: choose_value(&[2, 10, 22]).min(2 * (host_count - 1)),
            audio_bps: choose_value(&[32_000, 64_000]),
            queue_ms: choose_value(&[10, 25, 100, 300, 600]),
        }
    }

    fn compute_audio_bps(&self) -> u64 {
        self.audio_count * estimate_wire_bitrate_bps(TrackKind::Audio, self.audio_bps)
    }

    fn compute_demand_bps(&self) -> u64 {
        self.video_count * estimate_wire_bitrate_bps(TrackKind::Video, self.video_bps)
            + self.compute_audio_bps()
    }

    /// `fault` has the keys that select the kind and the victims.
    fn format_scenario(&self, fault: &str) -> String {
        let Self { host_count, video_count, video_bps, audio_count, audio_bps, queue_ms } = self;
        let uplink_bps = 3 * self.compute_demand_bps() / 2 + 2 * video_bps + 1_000_000;
        format!(
            r#"
            warm_up = "2s"
            duration = "14s"
            host_defaults = {{ uplink = {uplink_bps}, queue = "{queue_ms}ms" }}
            faults = [{{ at = "1s", duration = "8s", {fault} }}]
            [[sessions]]
            [sessions.generator]
            host_count = {host_count}
            change_interval = "0s"
            edit_interval = "0s"
            tracks_per_host = {{ video = 1, audio = 2 }}
            subscriptions_per_host = {{ video = {video_count}, audio = {audio_count} }}
            video = {{ bitrate = {video_bps}, keyframe_ratio = 4 }}
            audio = {{ bitrate = {audio_bps} }}
            "#
        )
    }
}

/// What `VICTIM` observed. Times count from the start of the fault.
#[derive(Debug, Default)]
struct Outcome {
    first_shed_ms: Option<i64>,
    /// The capture times of the missed frames of subscriptions that the plan served.
    missed_audio_ms: Vec<i64>,
    missed_video_ms: Vec<i64>,
    /// From this time on, all subscriptions were served.
    restored_ms: Option<i64>,
    /// Payload delivered in the last 3 s of the fault.
    final_payload_bps: u64,
}

fn measure_outcome(recording: &Recording) -> Outcome {
    let mut outcome = Outcome { restored_ms: Some(0), ..Outcome::default() };
    let (mut audio_tracks, mut subscribed_tracks) = (BTreeSet::new(), BTreeSet::new());
    let mut undelivered_frames = BTreeMap::new();
    let mut unserved_tracks = BTreeMap::from([(0, BTreeSet::new())]);
    for record in &recording.records {
        let elapsed_ms = (record.time_us - FAULT_US.start) / 1000;
        match &record.event {
            Event::TrackDeclared(track) if track.kind == MediaKind::Audio => {
                audio_tracks.insert(track.track);
            }
            Event::FramePublished(frame) if FAULT_US.contains(&record.time_us) => {
                undelivered_frames.insert((frame.track, frame.timestamp_us), record.time_us);
            }
            Event::FrameDelivered(frame) if frame.host == VICTIM => {
                subscribed_tracks.insert(frame.track);
                undelivered_frames.remove(&(frame.track, Some(frame.timestamp_us)));
                if (FAULT_US.end - 3_000_000..FAULT_US.end).contains(&record.time_us) {
                    outcome.final_payload_bps += u64::from(frame.payload_bytes) * 8 / 3;
                }
            }
            Event::PlanObserved(plan) if elapsed_ms >= 0 => {
                let entries = plan.shed.iter().chain(&plan.staged);
                let tracks: BTreeSet<_> =
                    entries.filter(|entry| entry.host == VICTIM).map(|entry| entry.track).collect();
                if unserved_tracks.values().next_back() != Some(&tracks) {
                    outcome.first_shed_ms.get_or_insert(elapsed_ms);
                    outcome.restored_ms = tracks.is_empty().then_some(elapsed_ms);
                    unserved_tracks.insert(record.time_us, tracks);
                }
            }
            _ => {}
        }
    }
    for ((track, _), time_us) in undelivered_frames {
        let earlier_plan = unserved_tracks.range(..time_us - DEADLINE_US).next_back();
        let plans = unserved_tracks.range(time_us - DEADLINE_US..time_us).chain(earlier_plan);
        let is_served = plans.into_iter().all(|(_, tracks)| !tracks.contains(&track));
        if is_served && subscribed_tracks.contains(&track) {
            let Outcome { missed_audio_ms, missed_video_ms, .. } = &mut outcome;
            let times_ms =
                if audio_tracks.contains(&track) { missed_audio_ms } else { missed_video_ms };
            times_ms.push((time_us - FAULT_US.start) / 1000);
        }
    }
    outcome
}

/// Returns the outcome, and how often any host lowered its downlink estimate.
fn run_scenario(text: &str, seed: u64) -> (Outcome, u64) {
    let workload = expand_text(text, seed);
    let mut simulation = Simulation::new(&workload, None).unwrap();
    let recording = simulation.run_until(workload.end_us).unwrap();
    let statuses = simulation.hosts.iter().filter_map(|host| host.get_status(&simulation.world));
    let decrease_count = statuses.map(|status| status.transport.downlink_estimate_decreases).sum();
    (measure_outcome(&recording), decrease_count)
}

fn format_downlink_fault(capacity_bps: u64) -> String {
    format!(r#"kind.downlink = {capacity_bps}, victim.host = "host-{VICTIM:02}""#)
}

/// Returns the load, the capacity of the slow downlink and the outcome.
fn run_slow_downlink(seed: u64, host_counts: &[u64]) -> (Load, u64, Outcome) {
    let mut random = derive_random(seed, "slow downlink", 0);
    let load = Load::draw(&mut random, host_counts);
    let capacity_bps = load.compute_demand_bps() * random.random_range(20..=90) / 100;
    let fault = format_downlink_fault(capacity_bps);
    let (outcome, _) = run_scenario(&load.format_scenario(&fault), seed);
    (load, capacity_bps, outcome)
}

/// Returns a description of the case and the count of downlink estimate decreases.
fn run_other_fault(seed: u64, host_counts: &[u64]) -> (String, u64) {
    const KINDS: [&str; 9] = [
        "kind.loss = 0.05",
        "kind.loss = 0.15",
        "kind.loss = 0.4",
        "kind.uplink_factor = 0.2",
        "kind.uplink_stalls = 0.3",
        "kind.machine_stalls = 0.3",
        "kind.process_stalls = 0.3",
        "kind.reordering = 0.3",
        r#"kind = "cut_outbound""#,
    ];
    let mut random = derive_random(seed, "other fault", 0);
    let load = Load::draw(&mut random, host_counts);
    let victims = ["host_share = 1.0", r#"victim = "busiest_relay""#].choose(&mut random).unwrap();
    let fault = format!("{}, {victims}", KINDS[seed as usize % KINDS.len()]);
    let (_, decrease_count) = run_scenario(&load.format_scenario(&fault), seed);
    (format!("seed={seed} {load:?} {fault}"), decrease_count)
}

/// Fails unless shedding began within 2 s if frames were missed, and ended with the fault.
fn ensure_detection(outcome: &Outcome) -> anyhow::Result<()> {
    let has_missed_frames =
        !(outcome.missed_audio_ms.is_empty() && outcome.missed_video_ms.is_empty());
    ensure!(
        !has_missed_frames || outcome.first_shed_ms.is_some_and(|time_ms| time_ms <= 2000),
        "first_shed_ms={:?}, expected at most 2000",
        outcome.first_shed_ms
    );
    ensure!(outcome.restored_ms.is_some(), "subscriptions stayed shed after the fault");
    Ok(())
}

#[test]
fn slow_downlink_is_detected_for_any_load_capacity_and_queue() {
    assert_failure_rates(&[SMALL_HOST_COUNTS], 16, |host_counts, seed| {
        let (load, capacity_bps, outcome) = run_slow_downlink(seed, host_counts);
        ensure_detection(&outcome).with_context(|| format!("{load:?} capacity_bps={capacity_bps}"))
    });
}

#[test]
fn audio_of_many_senders_is_complete_from_two_seconds_after_a_downlink_becomes_slow() {
    let cases = [(25, 120_000), (100, 120_000), (300, 300_000)];
    assert_failure_rates(&cases, 2, |&(queue_ms, video_bps), seed| {
        let load = Load {
            host_count: 12,
            video_count: 11,
            video_bps,
            audio_count: 22,
            audio_bps: 32_000,
            queue_ms,
        };
        let (outcome, _) =
            run_scenario(&load.format_scenario(&format_downlink_fault(1_960_000)), seed);
        ensure_detection(&outcome)?;
        ensure!(outcome.missed_audio_ms.iter().max() <= Some(&2000));
        ensure!(outcome.final_payload_bps >= 22 * 32_000);
        Ok(())
    });
}

#[test]
fn other_faults_are_no_slow_downlink() {
    assert_failure_rates(&[SMALL_HOST_COUNTS], 18, |host_counts, seed| {
        let (description, decrease_count) = run_other_fault(seed, host_counts);
        ensure!(decrease_count == 0, "{description}");
        Ok(())
    });
}

#[test]
#[should_panic(expected = "a downlink was estimated")]
fn known_issue_slow_uplinks_of_all_hosts_read_as_slow_downlinks() {
    let load = Load {
        host_count: 4,
        video_count: 3,
        video_bps: 2_500_000,
        audio_count: 6,
        audio_bps: 32_000,
        queue_ms: 600,
    };
    let text = load.format_scenario("kind.uplink_factor = 0.2, host_share = 1.0");
    for seed in 1..=100 {
        assert_eq!(run_scenario(&text, seed).1, 0, "a downlink was estimated: seed={seed}");
    }
}

#[test]
fn a_slow_downlink_without_directors_keeps_its_audio() {
    let text = r#"
        duration = "5s"
        host_defaults = { queue = "600ms" }
        faults = [
            { at = "500ms", duration = "4500ms", kind = "director_crash", victim = "all_replicas" },
            { at = "1s", duration = "4s", kind.downlink = "2M", victim.host = "host-01" },
        ]
        [[sessions]]
        generator = { host_count = 4, change_interval = "0s", edit_interval = "0s" }
        "#;
    // One of the four hosts may miss 2 s of the 5 s.
    let share = check_workload(&expand_text(text, 1)).metrics.on_time_share.audio;
    assert!(share >= Some(0.9), "video displaced the audio: on_time_share={share:?}");
}

#[test]
#[ignore = "takes about 10 minutes; prints the cases of journal/downlink-estimator.md"]
fn slow_downlink_is_detected_in_sessions_of_up_to_40_hosts() {
    let mut false_estimate_count = 0;
    for seed in 1..=300 {
        let (load, capacity_bps, outcome) = run_slow_downlink(seed, &ALL_HOST_COUNTS);
        let description = format!("seed={seed} {load:?} capacity_bps={capacity_bps}");
        let (other_fault, decrease_count) = run_other_fault(seed, &ALL_HOST_COUNTS);
        println!("{description} {outcome:?}\n{other_fault} decrease_count={decrease_count}");
        ensure_detection(&outcome).context(description).unwrap();
        false_estimate_count += usize::from(decrease_count > 0);
    }
    // The journal has 5 in 270 runs.
    assert!(false_estimate_count <= 9, "false_estimate_count={false_estimate_count} in 300 runs");
}
