//! Random changes of every kind with extreme values, their dry runs, and faults of the hosts.

use std::sync::atomic::AtomicBool;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use trackmesh_protocol::manifest::{HostRole, Manifest, Track, TrackKind};
use trackmesh_protocol::plan::DegradationState;

use super::*;

const LIVE_HOST_COUNT: u32 = 7;

struct RequestGenerator(ChaCha8Rng);

impl RequestGenerator {
    fn choose_value<T: Clone>(&mut self, values: &[T]) -> T {
        values.choose(&mut self.0).unwrap().clone()
    }

    fn create_track_operation(&mut self, name: &str, track: &str, kind: TrackKind) -> Value {
        let bitrate_bps: u64 = match kind {
            TrackKind::Audio => self.choose_value(&[1, 64_000, 128_000, 500_000]),
            _ => self.choose_value(&[1000, 1_000_000, 3_000_000, 3_000_000, 1_000_000_000]),
        };
        let count = if kind == TrackKind::Audio { 0 } else { self.choose_value(&[0, 0, 1, 2, 3]) };
        let renditions = Vec::from_iter((0..count).map(|index| {
            let bitrates_bps = [1, bitrate_bps - 1, bitrate_bps / 2, bitrate_bps / 8];
            json!({"name": format!("r{index}"), "bitrate_bps": self.choose_value(&bitrates_bps)})
        }));
        let mut operation = json!({"op": name, "track": track, "bitrate_bps": bitrate_bps, "renditions": renditions});
        if name == "add_track" {
            operation["kind"] = json!(kind);
        }
        operation
    }

    fn create_subscription(&mut self, track: &Track) -> Value {
        json!({
            "track": track.name,
            "priority": self.choose_value(&[0, 0, 0, 1, -1, i32::MAX, i32::MIN]),
            "standby": self.0.random_bool(0.2),
            "quality": self.choose_value(&["slot", "slot", "source"]),
        })
    }

    fn create_layout(&mut self, tracks: &[&Track]) -> Value {
        let videos = tracks.iter().filter(|track| track.kind == TrackKind::Video);
        let slots = videos.enumerate().map(|(index, track)| {
            let size = self.choose_value(&[1.0, 0.66, 0.33, 0.1, 1e-300]);
            json!({"name": format!("s{index}"), "source": track.name,
                "region": {"x": 0, "y": 0, "width": size, "height": size}})
        });
        json!({"slots": Vec::from_iter(slots)})
    }

    fn create_take(&mut self, manifest: &Manifest) -> Vec<Value> {
        let (share, name) = (self.choose_value(&[0.1, 0.3, 0.9]), self.choose_value(&["a", "b"]));
        let performers = manifest.hosts.iter().filter(|(_, host)| host.role == HostRole::Performer);
        let hosts = serde_json::Map::from_iter(performers.map(|(id, host)| {
            let tracks = manifest.tracks.values();
            let tracks = Vec::from_iter(
                tracks.filter(|it| it.publisher != *id && self.0.random_bool(share)),
            );
            let subscriptions =
                Vec::from_iter(tracks.iter().map(|it| self.create_subscription(it)));
            let layout = self.create_layout(&tracks);
            (host.name.clone(), json!({"subscriptions": subscriptions, "layout": layout}))
        }));
        vec![
            json!({"op": "set_scene", "name": name, "scene": {"hosts": hosts}}),
            json!({"op": "take_scene", "name": name}),
        ]
    }

    /// Some of the results are invalid in `manifest`.
    fn create_operations(&mut self, manifest: &Manifest) -> Vec<Value> {
        let host = &manifest.hosts.values().choose(&mut self.0).unwrap().name;
        let absent = format!("absent{}", self.0.random_range(0..4));
        let role = self.choose_value(&["performer", "relay", "relay", "monitor"]);
        let kind = self.choose_value(&[TrackKind::Audio, TrackKind::Video, TrackKind::Video]);
        let private = self.0.random_bool(0.3);
        let track = manifest.tracks.values().choose(&mut self.0);
        let operation = match (self.0.random_range(0..17), track) {
            (0 | 1, _) => {
                json!({"op": "add_host", "host": absent, "role": role, "private": private})
            }
            (2, _) => json!({"op": "update_host", "host": host, "private": private}),
            (3, _) => {
                let uplink_bps = self.choose_value(&[1, 20_000, 6_000_000, 10_u64.pow(12)]);
                json!({"op": "update_host", "host": host, "uplink_bps": uplink_bps})
            }
            (4, _) => json!({"op": "remove_host", "host": absent}),
            (5, _) => {
                let names = ["start_break", "end_break", "start_recording", "leave_scene"];
                json!({"op": self.choose_value(&names), "host": host})
            }
            (6, _) => json!({"op": "take_scene", "name": self.choose_value(&["a", "b"])}),
            (7 | 8, _) | (_, None) => {
                self.create_track_operation("add_track", &format!("{host}/{absent}"), kind)
            }
            (9, Some(track)) => {
                self.create_track_operation("update_track", &track.name, track.kind)
            }
            (10, Some(track)) => json!({"op": "remove_track", "track": track.name}),
            (11, Some(track)) => {
                let addition = self.create_track_operation("add_track", &track.name, kind);
                return vec![json!({"op": "remove_track", "track": track.name}), addition];
            }
            (12, Some(track)) => json!({"op": "subscribe", "host": host, "track": track.name}),
            (13, Some(track)) => json!({"op": "unsubscribe", "host": host, "track": track.name}),
            _ => return self.create_take(manifest),
        };
        vec![operation]
    }
}

/// Saves `operations`, and requires the same result as from their dry run.
fn preview_and_save_change(cluster: &mut Cluster, operations: Value) -> bool {
    let change = serde_json::from_value(json!({"operations": operations})).unwrap();
    let measurements = cluster.leader.get_measurements(cluster.now, SESSION_ID);
    let session = cluster.replica.get_session();
    let preview = preview_change(session, &measurements, &change, &AtomicBool::new(false));
    let result = cluster.replica.apply_action(create_change(None, None, operations));
    assert_eq!(preview.as_ref().err(), result.as_ref().err());
    if let Ok(preview) = preview {
        let saved = &cluster.replica.get_session().manifest;
        assert_eq!(preview.manifest.hosts, saved.hosts);
        assert!(preview.manifest.tracks.keys().eq(saved.tracks.keys()));
    }
    result.is_ok()
}

/// `Cluster::run_leader` fails if the planner panics, exceeds its work limit or breaks a rule.
#[test]
fn random_changes_match_their_dry_runs_and_always_get_a_valid_plan() {
    let mut saved_count = 0;
    for seed in 0..20 {
        println!("seed={seed}");
        let mut generator = RequestGenerator(ChaCha8Rng::seed_from_u64(seed));
        let mut cluster = Cluster::new(LIVE_HOST_COUNT);
        for _ in 0..40 {
            let manifest = cluster.replica.get_session().manifest.clone();
            let count = generator.choose_value(&[1, 1, 2, 3]);
            let operations = (0..count).flat_map(|_| generator.create_operations(&manifest));
            saved_count += u32::from(preview_and_save_change(&mut cluster, operations.collect()));
            let index = generator.0.random_range(0..LIVE_HOST_COUNT);
            match generator.0.random_range(0..12) {
                0 => cluster.crash_host(index),
                1 => cluster.cut_link(index, (index + 1) % LIVE_HOST_COUNT),
                2..=4 => cluster.start_host(index),
                5 | 6 => {
                    cluster.get_host(index).uplink_estimate_bps =
                        generator.choose_value(&[500_000, 3_000_000, 6_000_000]);
                }
                _ => {}
            }
            cluster.advance_ms(generator.choose_value(&[10, 50, 400]));
        }
        (0..LIVE_HOST_COUNT).for_each(|index| cluster.start_host(index));
        cluster.advance_ms(15_000);
        let mut entries = cluster.replica.get_session().plan.degradations.iter();
        assert_eq!(entries.find(|entry| entry.state == DegradationState::Staged), None);
    }
    assert!(saved_count > 300, "saved_count={saved_count}");
}
