use serde_json::{Value, json};

use crate::codec::{decode, encode_stored, encode_wire};
use crate::manifest::Bus::{self, Monitor, Program};
use crate::manifest::Manifest;
use crate::operation::Operation;

fn parse_operations(operations: Value) -> Vec<Operation> {
    serde_json::from_value(operations).unwrap()
}

fn apply_change(manifest: &Manifest, operations: Value) -> Manifest {
    manifest.apply_operations(&parse_operations(operations)).unwrap()
}

fn build_manifest() -> Manifest {
    let operations = json!([
        {"op": "add_host", "host": "a"},
        {"op": "add_host", "host": "b"},
        {"op": "add_track", "track": "a/voice", "kind": "audio", "bitrate_bps": 64000},
        {"op": "add_track", "track": "a/camera", "kind": "video", "bitrate_bps": 64000},
    ]);
    apply_change(&Manifest::default(), operations)
}

fn build_subscribe(host: &str, bus: Option<&str>) -> Value {
    json!({"op": "subscribe", "host": host, "track": "a/voice", "bus": bus})
}

fn build_scene(name: &str, host: &str, subscriptions: Value) -> Value {
    let scene = json!({"hosts": {host: {"subscriptions": subscriptions}}});
    json!({"op": "set_scene", "name": name, "scene": scene})
}

fn take_scene(manifest: &Manifest, name: &str) -> Manifest {
    apply_change(manifest, json!([{"op": "take_scene", "name": name}]))
}

fn find_bus(manifest: &Manifest, host: &str) -> Option<Bus> {
    manifest.find_bus(&manifest.tracks[&manifest.find_track("a/voice")?], manifest.find_host(host)?)
}

#[test]
fn only_a_stated_bus_puts_a_monitor_subscription_on_air() {
    let operations = json!([
        build_scene("talk", "b", json!([{"track": "a/voice"}])),
        build_scene("empty", "b", json!([])),
        build_subscribe("b", Some("monitor")),
        build_subscribe("b", None),
        build_scene("copy", "b", json!([{"track": "a/voice"}])),
        build_scene("stated", "b", json!([{"track": "a/voice", "bus": "program"}])),
    ]);
    let manifest = apply_change(&build_manifest(), operations);
    assert_eq!(find_bus(&manifest, "b"), Some(Monitor));
    for (scene, bus) in
        [("empty", Monitor), ("copy", Monitor), ("talk", Program), ("stated", Program)]
    {
        assert_eq!(find_bus(&take_scene(&manifest, scene), "b"), Some(bus), "scene={scene}");
    }
    let on_air = apply_change(&manifest, json!([build_subscribe("b", Some("program"))]));
    assert_eq!(find_bus(&take_scene(&on_air, "empty"), "b"), None);
}

fn add_audio_track(track: &str) -> Value {
    json!({"op": "add_track", "track": track, "kind": "audio", "bitrate_bps": 64000})
}

/// Lists the tracks that the broadcasts of their own hosts do not play.
fn list_off_air_tracks(manifest: &Manifest) -> Vec<&str> {
    let tracks = manifest.tracks.values();
    let off_air = tracks.filter(|it| manifest.find_bus(it, it.publisher) == Some(Monitor));
    off_air.map(|track| &*track.name).collect()
}

#[test]
fn no_take_or_subscription_starts_or_ends_a_break() {
    let operations = json!([
        {"op": "start_break"},
        build_scene("talk", "b", json!([{"track": "a/voice"}])),
        build_scene("empty", "a", json!([])),
        build_subscribe("b", Some("program")),
    ]);
    let list_buses = |manifest: &Manifest| ["a", "b"].map(|host| find_bus(manifest, host).unwrap());
    let in_break = apply_change(&build_manifest(), operations);
    let in_break = take_scene(&take_scene(&in_break, "empty"), "talk");
    assert_eq!(list_buses(&in_break), [Monitor; 2]);
    let on_air = apply_change(&in_break, json!([{"op": "end_break"}]));
    assert_eq!(list_buses(&on_air), [Program; 2]);
    assert_eq!(list_buses(&take_scene(&on_air, "talk")), [Program; 2]);
}

#[test]
fn a_break_covers_renamed_tracks_first_tracks_and_new_hosts_until_it_ends() {
    let additions = json!([
        {"op": "remove_track", "track": "a/voice"},
        {"op": "add_host", "host": "guest"},
        add_audio_track("a/mic"),
        add_audio_track("b/voice"),
        add_audio_track("guest/voice"),
    ]);
    let cases = [
        (json!([{"op": "start_break"}]), &["a/mic", "b/voice", "guest/voice"][..]),
        (json!([{"op": "start_break", "host": "a"}]), &["a/mic"]),
        (json!([{"op": "start_break", "host": "b"}]), &["b/voice"]),
        (
            json!([{"op": "start_break"}, {"op": "end_break", "host": "b"}]),
            &["a/mic", "guest/voice"],
        ),
        (json!([{"op": "start_break", "host": "a"}, {"op": "end_break", "host": "a"}]), &[]),
    ];
    for (operations, expected) in cases {
        let manifest = apply_change(&build_manifest(), operations);
        let manifest = apply_change(&manifest, additions.clone());
        assert_eq!(list_off_air_tracks(&manifest), expected);
        let ended = apply_change(&manifest, json!([{"op": "end_break"}]));
        assert_eq!(list_off_air_tracks(&ended), [""; 0]);
        let restarted = apply_change(&manifest, json!([{"op": "start_break"}]));
        assert_eq!(list_off_air_tracks(&restarted).len(), 3);
    }
}

#[test]
fn a_subscription_to_an_own_track_and_a_break_of_an_unknown_host_are_refused() {
    for (operation, expected) in [
        (build_subscribe("a", None), "cannot subscribe to it"),
        (build_subscribe("a", Some("monitor")), "cannot subscribe to it"),
        (json!({"op": "start_break", "host": "c"}), r#"host="c" is not a host"#),
    ] {
        let error = build_manifest().apply_operations(&parse_operations(json!([operation])));
        assert!(error.unwrap_err().to_string().contains(expected), "expected={expected}");
    }
}

#[test]
fn the_encodings_without_a_bus_are_unchanged_and_all_decode() {
    let cases = [
        (json!({}), json!([])),
        (json!({"quality": "source"}), json!(["source"])),
        (json!({"bus": "monitor"}), json!(["slot", "monitor"])),
        (json!({"bus": "program"}), json!(["slot", "program"])),
        (json!({"quality": "source", "bus": "monitor"}), json!(["source", "monitor"])),
    ];
    for (options, suffix) in cases {
        let mut entry = options.clone();
        entry["track"] = "a/voice".into();
        let scene = build_scene("talk", "b", json!([entry]));
        (entry["op"], entry["host"]) = ("subscribe".into(), "b".into());
        let operations = parse_operations(json!([entry, scene]));

        let mut expected =
            json!(["subscribe", "b", "a/voice", 0, false]).as_array().unwrap().clone();
        expected.extend(suffix.as_array().unwrap().clone());
        assert_eq!(encode_wire(&operations[0]), encode_wire(&expected), "options={options}");
        let Operation::SetScene { scene, .. } = &operations[1] else { unreachable!() };
        assert_eq!(encode_wire(&scene.hosts["b"].subscriptions[0]), encode_wire(&expected[2..]));

        let manifest = build_manifest().apply_operations(&operations).unwrap();
        let manifest = apply_change(&manifest, json!([{"op": "start_break", "host": "a"}]));
        let value = (operations, manifest);
        for bytes in [encode_wire(&value), encode_stored(&value)] {
            assert_eq!(decode::<(Vec<Operation>, Manifest)>(&bytes).unwrap(), value);
        }
    }
}
