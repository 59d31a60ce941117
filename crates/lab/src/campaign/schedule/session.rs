//! Draws the hosts, load, changes and edits of a schedule.

use rand::RngExt;
use serde_json::{Value, json};

use super::{Draw, FAULT_PERIOD_MS, ScheduleClass, format_duration};
use crate::random::Random;

const EDIT_LIST_INTERVAL_MS: u64 = 20;
const VIDEO_BITRATE_BPS: u64 = 300_000;
const AUDIO_BITRATE_BPS: u64 = 32_000;
const VIDEO_SUBSCRIPTION_COUNT: u64 = 4;
const AUDIO_SUBSCRIPTION_COUNT: u64 = 2;
/// What one host receives, with the nominal headers of the checker's `demand_ratio`.
const HOST_DEMAND_BPS: u64 = VIDEO_SUBSCRIPTION_COUNT * VIDEO_BITRATE_BPS * 106 / 100
    + AUDIO_SUBSCRIPTION_COUNT * (AUDIO_BITRATE_BPS + 24_000);

pub(super) fn draw_session(random: &mut Random, class: ScheduleClass, demand_ratio: f64) -> Value {
    let uplink_bps = HOST_DEMAND_BPS as f64 / demand_ratio;
    let uplink_factors = random.choose_value(&[[1.0, 1.0], [1.0, 1.0], [1.3, 0.7]]);
    let relay_node_count: u32 = random.choose_value(&[0, 0, 0, 0, 1, 2]);
    let rendition = json!({ "name": "low", "bitrate_bps": VIDEO_BITRATE_BPS / 3 });
    let renditions = Vec::from_iter(random.random_bool(0.3).then_some(rendition));
    // A private host is protected only by two relay nodes, which the freeze limits require.
    let private_host_count = match class {
        ScheduleClass::Overlapping | ScheduleClass::MajorityRollback => relay_node_count.min(1),
        _ => relay_node_count / 2,
    };
    let mut session = json!({
        "generator": {
            "host_count": random.random_range(6..=8),
            "relay_node_count": relay_node_count,
            "private_host_count": private_host_count,
            "relay_node_uplink": 3 * HOST_DEMAND_BPS,
            "uplinks": uplink_factors.map(|factor| (factor * uplink_bps) as u64),
            "tracks_per_host": { "video": 1, "audio": 1 },
            "subscriptions_per_host": {
                "video": VIDEO_SUBSCRIPTION_COUNT,
                "audio": AUDIO_SUBSCRIPTION_COUNT,
            },
            // A keyframe takes about as long on these uplinks as at the reference load.
            "video": {
                "bitrate": VIDEO_BITRATE_BPS,
                "frames_per_second": 20,
                "keyframe_interval": "1s",
                "keyframe_ratio": 2.5,
                "aligned_keyframes": random.random_bool(0.2),
                "answers_keyframe_requests": random.random_bool(0.3),
                "renditions": renditions,
            },
            "audio": { "bitrate": AUDIO_BITRATE_BPS, "frames_per_second": 25 },
            "change_interval": format_duration(random.draw_log_uniform(300..4000)),
            "edit_interval": format_duration(random.draw_log_uniform(40..600)),
            "min_edit_lead_ms": -200,
            "max_edit_lead_ms": random.choose_value(&[200, 700, 2500]),
        },
        "tracks": {
            "host-00/extra": create_small_track(),
        },
        "subscriptions": { "host-01": ["host-00/extra"], "host-02": ["host-00/extra"] },
        "changes": draw_track_changes(random),
    });
    if class == ScheduleClass::Restore {
        // No promise covers the removals that a restore discards.
        session["generator"]["change_interval"] = "0s".into();
        session["changes"] = draw_repeatable_changes(random).into();
        return session;
    }
    if random.random_bool(0.2) {
        add_removed_host(random, &mut session, uplink_bps as u64);
    }
    session
}

/// Raises the declared bitrate of one track, removes the track, and adds it again.
fn draw_track_changes(random: &mut Random) -> Vec<Value> {
    let track = "host-00/extra";
    let changes = [
        json!([{ "op": "update_track", "track": track, "bitrate_bps": 32_000 }]),
        json!([{ "op": "remove_track", "track": track }]),
        json!([
            { "op": "add_track", "track": track, "kind": "audio", "bitrate_bps": 16_000 },
            { "op": "subscribe", "track": track, "host": "host-02" },
            { "op": "subscribe", "track": track, "host": "host-03", "priority": 1 },
        ]),
    ];
    let mut time_ms = 0;
    let schedule_change = |operations| {
        time_ms += random.draw_log_uniform(10..2500);
        json!({ "at": format_duration(time_ms), "operations": operations })
    };
    changes.map(schedule_change).into()
}

/// Subscribes and unsubscribes three hosts in turn. Each change is also valid after a restore.
fn draw_repeatable_changes(random: &mut Random) -> Vec<Value> {
    let interval_ms = random.draw_log_uniform(200..2000);
    let create_change = |index: u64| {
        let host = format!("host-{:02}", 3 + index % 3);
        let create_operation = |op| json!({ "op": op, "host": host, "track": "host-00/extra" });
        let names = &["subscribe", "unsubscribe"][..1 + (index / 3 % 2) as usize];
        let operations = Vec::from_iter(names.iter().map(create_operation));
        json!({ "at": format_duration(index * interval_ms), "operations": operations })
    };
    (0..(FAULT_PERIOD_MS + 2000) / interval_ms).map(create_change).collect()
}

/// Adds a host that subscribes, relays and publishes, and removes it while faults may last.
fn add_removed_host(random: &mut Random, session: &mut Value, uplink_bps: u64) {
    session["hosts"] = json!({ "guest": { "uplink": uplink_bps } });
    session["tracks"]["guest/voice"] = create_small_track();
    session["subscriptions"]["guest"] =
        json!(["host-00/video-0", "host-01/video-0", "host-02/audio-0"]);
    session["subscriptions"]["host-03"] = json!(["guest/voice"]);
    let at = format_duration(random.random_range(1000..FAULT_PERIOD_MS / 2));
    let change = json!({ "at": at, "operations": [{ "op": "remove_host", "host": "guest" }] });
    session["changes"].as_array_mut().expect("changes is a list").push(change);
}

/// Adds a track that gets 50 uncleared edits a second until some time after `start_ms`.
pub(super) fn add_edit_list(random: &mut Random, session: &mut Value, start_ms: u64) {
    let track = "host-01/music";
    session["tracks"][track] = create_small_track();
    for host in ["host-00", "host-04", "host-05"] {
        session["subscriptions"][host] = json!([track]);
    }
    session["edits"] = json!([{
        "at": "0s",
        "track": track,
        "operation": { "type": "gain", "gain_db": -0.1 },
        "offset_ms": random.choose_value(&[300, 3_600_000]),
        "count": (start_ms + random.random_range(FAULT_PERIOD_MS / 2..FAULT_PERIOD_MS)) / EDIT_LIST_INTERVAL_MS,
        "interval": format_duration(EDIT_LIST_INTERVAL_MS),
    }]);
}

fn create_small_track() -> Value {
    json!({ "kind": "audio", "bitrate": 16_000, "frames_per_second": 10 })
}
