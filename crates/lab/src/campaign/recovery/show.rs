//! Draws a small show that usually fits its uplinks, and disturbances that all end.

use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use serde_json::{Value, json};

use crate::campaign::schedule::format_table;
use crate::random::{Random, derive_random};

/// The estimates have risen to the uplinks by then.
const WARM_UP_MS: u64 = 8000;
/// The payload of a broadcast.
const BROADCAST_BPS: u64 = 2_000_000;
/// The width of a slot as a share of the canvas, and the bitrate of the rendition that covers it.
const SLOTS: [(f64, u64); 3] = [(0.667, 2_000_000), (0.333, 800_000), (0.166, 300_000)];

pub struct Show {
    /// The time at which the last disturbance has ended, from the first frame.
    pub disturbed_until_us: i64,
    session: Value,
    /// The faults of both runs, which never end.
    conditions: Vec<Value>,
    disturbances: Vec<Value>,
}

impl Show {
    pub fn new(seed: u64) -> Self {
        let random = &mut derive_random(seed, "recovery show", 0);
        let names =
            Vec::from_iter((0..random.random_range(3..=5)).map(|index| format!("h{index}")));
        let mut session = json!({ "hosts": {}, "tracks": {}, "subscriptions": {} });
        let has_stage = random.random_bool(0.6);
        let mut first_copies_bps = vec![0; names.len()];
        for index in 0..random.random_range(1..=3) {
            let publisher = if index == 0 { 0 } else { random.random_range(0..2) };
            first_copies_bps[publisher] +=
                add_video(random, &mut session, &names, publisher, has_stage);
        }
        session["tracks"]["h0/voice"] = json!({ "kind": "audio", "frames_per_second": 25 });
        names[1..]
            .iter()
            .for_each(|name| push_value(&mut session["subscriptions"][name], "h0/voice"));
        let (mut conditions, mut uplinks_bps) = (Vec::new(), Vec::new());
        for (name, own_bps) in names.iter().zip(&first_copies_bps) {
            // A publisher has room for little more than its first copies, and the others relay them.
            let needed_bps = if *own_bps > 0 { *own_bps } else { first_copies_bps.iter().sum() };
            let ratios = if *own_bps > 0 { 1.3..2.5 } else { 2.0..3.0 };
            let mut uplink_bps = (needed_bps as f64 * random.random_range(ratios)) as u64 + 700_000;
            let host = &mut session["hosts"][name];
            *host = json!({
                "measures_uplink": random.random_bool(0.7),
                "queue": *["100ms", "300ms", "1s"].choose(random).unwrap(),
            });
            if host["measures_uplink"] == true && random.random_bool(0.25) {
                host["broadcast"] = BROADCAST_BPS.into();
                uplink_bps += 2 * BROADCAST_BPS;
            }
            host["uplink"] = uplink_bps.into();
            uplinks_bps.push(uplink_bps);
            let kind = json!({ "busy_share": *[0.05, 0.3].choose(random).unwrap() });
            conditions.push(json!({ "at": "0s", "kind": kind, "victim": { "host": name } }));
        }
        let (mut disturbances, mut end_ms) = (Vec::new(), 0);
        for _ in 0..random.random_range(1..=3) {
            let host =
                if random.random_bool(0.5) { 0 } else { random.random_range(0..names.len()) };
            let (kinds, max_duration_ms) = draw_disturbance(random, uplinks_bps[host]);
            let mut time_ms = random.random_range(0..3000);
            for _ in 0..*[1, 1, 2, 3, 6].choose(random).unwrap() {
                let duration_ms = random.random_range(max_duration_ms / 5..=max_duration_ms);
                disturbances.extend(kinds.iter().map(|kind| {
                    let [at, duration] = [time_ms, duration_ms].map(|it| format!("{it}ms"));
                    let victim = json!({ "host": names[host] });
                    json!({ "at": at, "duration": duration, "kind": kind, "victim": victim })
                }));
                end_ms = end_ms.max(time_ms + duration_ms);
                time_ms += duration_ms + random.random_range(200..2500);
                if time_ms > 8000 {
                    break;
                }
            }
        }
        let disturbed_until_us = (WARM_UP_MS + end_ms) as i64 * 1000;
        Self { disturbed_until_us, session, conditions, disturbances }
    }

    /// Returns the text of a scenario that lasts until `end_us`.
    pub fn format_scenario(&self, is_disturbed: bool, end_us: i64) -> String {
        let disturbances = self.disturbances.iter().filter(|_| is_disturbed);
        let scenario = json!({
            "warm_up": format!("{WARM_UP_MS}ms"),
            "duration": format!("{}ms", end_us as u64 / 1000 - WARM_UP_MS),
            "faults": Vec::from_iter(self.conditions.iter().chain(disturbances)),
        });
        format!("{}\n[[sessions]]\n{}", format_table(&scenario), format_table(&self.session))
    }
}

fn push_value(list: &mut Value, value: impl Into<Value>) {
    match list.as_array_mut() {
        Some(values) => values.push(value.into()),
        None => *list = json!([value.into()]),
    }
}

/// Adds a track with subscribers, and returns the bitrate of the renditions that they need.
fn add_video(
    random: &mut Random,
    session: &mut Value,
    names: &[String],
    publisher: usize,
    has_stage: bool,
) -> u64 {
    let track_count = session["tracks"].as_object().unwrap().len();
    let name = format!("{}/video-{track_count}", names[publisher]);
    let source_bps = if has_stage { 3_000_000 } else { random.random_range(6..=15) * 100_000 };
    session["tracks"][&name] = json!({
        "kind": "video",
        "bitrate": source_bps,
        "output_ratio": *[0.9, 1.0, 1.02, 1.05].choose(random).unwrap(),
        "answers_keyframe_requests": random.random_bool(0.6),
    });
    if !has_stage && random.random_bool(0.4) {
        let rendition = json!({ "name": "low", "bitrate_bps": source_bps / 3 });
        session["tracks"][&name]["renditions"] = json!([rendition]);
    }
    let mut subscribers = Vec::from_iter(names.iter().filter(|it| **it != names[publisher]));
    subscribers.shuffle(random);
    let slots = [(1.0, source_bps), SLOTS[0], SLOTS[1], SLOTS[2]];
    let slots = [0, 1].map(|_| *slots[..if has_stage { 4 } else { 1 }].choose(random).unwrap());
    let mut bitrates_bps = std::collections::BTreeSet::new();
    for subscriber in &subscribers[..random.random_range(1..=subscribers.len())] {
        push_value(&mut session["subscriptions"][*subscriber], &*name);
        let (scale, bitrate_bps) = slots[usize::from(random.random_bool(0.25))];
        bitrates_bps.insert(bitrate_bps);
        if has_stage {
            let region = json!({ "x": 0, "y": 0, "width": scale, "height": scale });
            let slot =
                json!({ "name": format!("slot-{track_count}"), "source": name, "region": region });
            push_value(&mut session["layouts"][*subscriber]["slots"], slot);
        }
    }
    bitrates_bps.iter().sum()
}

/// Returns the faults that make up one disturbance, and its longest duration in milliseconds.
fn draw_disturbance(random: &mut Random, uplink_bps: u64) -> (Vec<Value>, u64) {
    let share = f64::from(random.random_range(1..=8)) / 10.0;
    let scale_uplink = |factor: f64| (uplink_bps as f64 * factor) as u64;
    match random.random_range(0..12) {
        0 => (vec![json!("pause")], 1000),
        1 => (vec![json!("pause"), json!("stage_pause")], 1000),
        2 => (vec![json!("stage_pause")], 1000),
        3 => (vec![json!({ "stage_slowdown": 2.0 + 6.0 * share })], 5000),
        4 => (vec![json!({ "machine_stalls": share })], 4000),
        5 => (vec![json!({ "busy_share": 1.0 })], 3000),
        6 => (vec![json!({ "uplink_factor": share })], 4000),
        7 => (vec![json!({ "downlink": (3e6 * share) as u64 })], 4000),
        8 => (vec![json!({ "loss": share / 2.0 })], 4000),
        9 => (vec![json!("cut_inbound")], 1000),
        10 => (vec![json!({ "lan_traffic": scale_uplink(2.0 * share) })], 3000),
        // An upload of another program.
        _ => {
            let traffic = json!({ "lan_traffic": scale_uplink(1.0 - share) });
            (vec![json!({ "uplink_factor": share }), traffic], 4000)
        }
    }
}
