//! The heap of all host cores and director replicas of a session stays flat under churn.

use std::alloc::System;

use cap::Cap;
use trackmesh_checker::Event;
use trackmesh_lab::scenario::{Overrides, Scenario};
use trackmesh_lab::simulator::Simulation;

#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, usize::MAX);

const PERIOD_COUNT: u64 = 8;
/// By the end of these periods every bounded history is full.
const WARM_UP_PERIOD_COUNT: usize = 4;
const MAX_GROWTH_PERCENT: usize = 3;

/// One fault starts every 20 s. `host-00` and `host-01` never restart, which would free a leak.
fn build_scenario(duration_s: u64, request_interval: &str) -> Scenario {
    let mut text = format!(
        r#"
        duration = "{duration_s}s"
        [[sessions]]
        [sessions.generator]
        host_count = 4
        uplinks = ["900 kbps"]
        tracks_per_host = {{ video = 1, audio = 1 }}
        subscriptions_per_host = {{ video = 2, audio = 1 }}
        video = {{ bitrate = "200 kbps", frames_per_second = 10, keyframe_ratio = 1.5 }}
        audio = {{ bitrate = "16 kbps", frames_per_second = 10 }}
        change_interval = "{request_interval}"
        edit_interval = "{request_interval}"
        "#
    );
    let faults = [
        ("hang", r#"{ host = "host-03" }"#),
        ("cut", r#"{ host = "host-02" }"#),
        ("director_crash", r#""follower""#),
        ("leave", r#"{ host = "host-03" }"#),
        ("pause", r#"{ host = "host-02" }"#),
    ];
    for (time_s, (kind, victim)) in (5..duration_s).step_by(20).zip(faults.iter().cycle()) {
        text += &format!(
            "[[faults]]\nat = '{time_s}s'\nduration = '3s'\nkind = '{kind}'\nvictim = {victim}\n"
        );
    }
    Scenario::parse_toml("churn", &text).unwrap()
}

/// Compares the median live heap of `PERIOD_COUNT` consecutive periods, sampled once a second.
fn assert_flat_memory(period_s: u64, request_interval: &str) {
    let scenario = build_scenario(PERIOD_COUNT * period_s, request_interval);
    let workload = scenario.expand(1, &Overrides::default()).unwrap();
    let mut simulation = Simulation::new(&workload, None).unwrap();
    let initial_bytes = ALLOCATOR.allocated();
    let mut medians = Vec::new();
    for period in 0..PERIOD_COUNT {
        let (mut samples, mut delivery_count) = (Vec::new(), 0);
        for time_s in period * period_s..(period + 1) * period_s {
            let records = simulation.run_until(time_s as i64 * 1_000_000).unwrap().records;
            let events = records.into_iter().map(|record| record.event);
            delivery_count +=
                events.filter(|event| matches!(event, Event::FrameDelivered(_))).count();
            samples.push(ALLOCATOR.allocated().saturating_sub(initial_bytes));
        }
        samples.sort_unstable();
        let median_bytes = samples[samples.len() / 2];
        println!("period={period} median_bytes={median_bytes} delivery_count={delivery_count}");
        // Twelve subscriptions receive 10 frames a second.
        assert!(delivery_count as u64 > 60 * period_s, "media stopped in period={period}");
        medians.push(median_bytes);
    }
    let (warm_up, steady) = medians.split_at(WARM_UP_PERIOD_COUNT);
    let limit_bytes = warm_up.iter().max().unwrap() * (100 + MAX_GROWTH_PERCENT) / 100;
    assert!(
        steady.iter().all(|bytes| *bytes <= limit_bytes),
        "medians={medians:?} exceed limit_bytes={limit_bytes}"
    );
}

#[test]
#[ignore = "takes several minutes"]
fn memory_stays_flat_for_eight_hours() {
    assert_flat_memory(3600, "1s");
}
