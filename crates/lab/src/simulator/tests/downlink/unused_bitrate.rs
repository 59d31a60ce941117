//! The slow downlink of web/tests/promises, with encoders that send less than they declare.

use super::*;

const AUDIO_BPS: u64 = 32_000;

/// Returns the entries of one host whose encoders send `sent_percent` of their frames.
fn format_host(index: usize, video_bps: u64, sent_percent: u64) -> String {
    let host = format!("host-{index:02}");
    let delta_bytes = video_bps / 8 / 32;
    let keyframe_bytes = 3 * delta_bytes;
    let delta_frames = format!(", {{ bytes = {delta_bytes} }}").repeat(29);
    let [video_rate, audio_rate] = [30, 50].map(|rate| rate * sent_percent / 100);
    format!(
        r#"
        hosts.{host} = {{}}
        subscriptions.{host} = ["*/camera", "*/voice"]
        tracks."{host}/camera".kind = "video"
        tracks."{host}/camera".bitrate = {video_bps}
        tracks."{host}/camera".frames_per_second = {video_rate}
        tracks."{host}/camera".trace = [{{ bytes = {keyframe_bytes}, keyframe = true }}{delta_frames}]
        tracks."{host}/voice".kind = "audio"
        tracks."{host}/voice".bitrate = {AUDIO_BPS}
        tracks."{host}/voice".frames_per_second = {audio_rate}
        tracks."{host}/voice".trace = [{{ bytes = 80, keyframe = true }}]
        "#
    )
}

/// Limits the downlink to 70% of its subscriptions, and fails unless it sheds in time.
fn check_early_shedding(seed: u64) -> anyhow::Result<()> {
    let mut random = derive_random(seed, "unused bitrate", 0);
    let host_count = *[6, 8, 12].choose(&mut random).unwrap();
    let sent_percent = random.random_range(55..=95);
    let mut video_bitrates_bps = vec![120_000; host_count];
    for index in [0, random.random_range(1..=3)] {
        video_bitrates_bps[index] = 900_000;
    }
    let hosts: String = (video_bitrates_bps.iter().enumerate())
        .map(|(index, video_bps)| format_host(index, *video_bps, sent_percent))
        .collect();
    video_bitrates_bps.remove(VICTIM as usize);
    let demand_bps: u64 = video_bitrates_bps.iter().map(|video_bps| video_bps + AUDIO_BPS).sum();
    let fault = format_downlink_fault(demand_bps * 7 / 10);
    let uplink_bps = 900_000 * (host_count - 1);
    let text = format!(
        r#"
        warm_up = "2s"
        duration = "14s"
        host_defaults.uplink = {uplink_bps}
        faults = [{{ at = "1s", duration = "8s", {fault} }}]
        [[sessions]]
        {hosts}
        "#
    );
    let (outcome, _) = run_scenario(&text, seed);
    let last_missed_ms = outcome.missed_audio_ms.iter().max();
    let description = format!(
        "seed={seed} host_count={host_count} sent_percent={sent_percent} \
         first_shed_ms={:?} last_missed_ms={last_missed_ms:?}",
        outcome.first_shed_ms
    );
    println!("{description}");
    ensure!(outcome.first_shed_ms.is_some_and(|time_ms| time_ms <= 1500), "{description}");
    ensure!(last_missed_ms <= Some(&1500), "{description}");
    ensure_detection(&outcome)
}

#[test]
fn downlink_below_the_declared_demand_sheds_before_it_overflows() {
    assert_failure_rates(&[()], 8, |(), seed| check_early_shedding(seed));
}

#[test]
#[ignore = "takes about 3 minutes; prints the cases of journal/downlink-estimator.md"]
fn downlink_below_the_declared_demand_sheds_on_300_seeds() {
    (1..=300).try_for_each(check_early_shedding).unwrap();
}
