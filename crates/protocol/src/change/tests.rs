use serde_json::{Value, json};

use super::removals::SCAN_COUNT;
use super::*;

fn apply_json(manifest: &Manifest, operations: Value) -> Result<Manifest, ChangeError> {
    manifest.apply_operations(&serde_json::from_value::<Vec<Operation>>(operations).unwrap())
}

fn create_manifest() -> Manifest {
    let layout = json!({"slots": [{"name": "main", "source": "さくら/カメラ"}]});
    let operations = json!([
        {"op": "add_host", "host": "さくら"},
        {"op": "add_host", "host": "b"},
        {"op": "add_host", "host": "relay", "role": "relay"},
        {"op": "add_track", "track": "さくら/カメラ", "kind": "video", "bitrate_bps": 1_500_000},
        {"op": "add_track", "track": "さくら/mic", "kind": "audio", "bitrate_bps": 64_000},
        {"op": "subscribe", "host": "b", "track": "さくら/カメラ"},
        {"op": "subscribe", "host": "b", "track": "さくら/mic"},
        {"op": "set_scene", "name": "solo", "scene": {"hosts": {"さくら": {}, "b": {
            "subscriptions": [{"track": "さくら/カメラ", "priority": 5}], "layout": layout}}}},
    ]);
    apply_json(&Manifest::default(), operations).unwrap()
}

#[test]
fn invalid_operation_names_index_parameter_and_value() {
    let set_slot = |slot| json!({"op": "set_layout", "host": "b", "layout": {"slots": [slot]}});
    let add_track =
        |name| json!({"op": "add_track", "track": name, "kind": "audio", "bitrate_bps": 9});
    let cases = [
        (json!({"op": "add_host", "host": "b"}), r#"host="b" already exists"#),
        (json!({"op": "add_host", "host": "a/b"}), r#"host="a/b" must not contain"#),
        (json!({"op": "add_host", "host": "a "}), r#"host="a " must not start or end"#),
        (json!({"op": "add_host", "host": "あ".repeat(43)}), "has 129 UTF-8 bytes"),
        (add_track("mic"), r#"track="mic" must have the form HOST/TRACK"#),
        (add_track("b/"), "must not be empty"),
        (add_track("z/mic"), r#"host="z" is not a host"#),
        (add_track("relay/mic"), "cannot publish"),
        (json!({"op": "subscribe", "host": "b", "track": "b/x"}), r#"track="b/x" is not a"#),
        (json!({"op": "subscribe", "host": "さくら", "track": "さくら/mic"}), "is published by"),
        (json!({"op": "subscribe", "host": "relay", "track": "さくら/mic"}), "is a relay node"),
        (json!({"op": "unsubscribe", "host": "c", "track": "さくら/mic"}), "has no subscription"),
        (json!({"op": "update_track", "track": "さくら/mic", "bitrate_bps": 0}), "bitrate_bps=0"),
        (
            json!({"op": "set_input_delay", "track": "さくら/mic", "max_input_delay_ms": 60_001}),
            "max_input_delay_ms=60001",
        ),
        (
            json!({"op": "update_track", "track": "さくら/カメラ", "bitrate_bps": 10,
                "renditions": [{"name": "low", "bitrate_bps": 10}]}),
            "renditions[0].bitrate_bps=10 must be between 1 and 9",
        ),
        (set_slot(json!({"name": "s", "source": "さくら/mic"})), "layout.slots[0].source="),
        (
            set_slot(json!({"name": "s", "crop": {"x": 0.5, "y": 0, "width": 0.6, "height": 1}})),
            "layout.slots[0].crop.width=0.6",
        ),
        (
            set_slot(json!({"name": "s", "chroma_key": {"color": "green", "tolerance": 0.1}})),
            r#"chroma_key.color="green""#,
        ),
        (json!({"op": "take_scene", "name": "duo"}), r#"name="duo" is not a scene"#),
    ];
    let manifest = create_manifest();
    for (operation, expected) in cases {
        let result = apply_json(&manifest, json!([{"op": "add_host", "host": "c"}, operation]));
        let message = result.unwrap_err().to_string();
        assert!(message.starts_with("operations[1]: ") && message.contains(expected), "{message}");
    }
    assert_eq!(manifest.apply_operations(&[]), Err(ChangeError::OperationCount(0)));
}

#[test]
fn take_scene_replaces_subscriptions_and_preserves_since_version() {
    let operations = json!([{"op": "take_scene", "name": "solo"}]);
    let manifest = apply_json(&create_manifest(), operations).unwrap();
    let subscriptions: Vec<_> = manifest
        .tracks
        .values()
        .flat_map(|track| track.subscriptions.values())
        .map(|subscription| (subscription.priority, subscription.since_version))
        .collect();
    assert_eq!((manifest.version, subscriptions), (2, vec![(5, 1)]));
    assert_eq!(manifest.current_scene.as_deref(), Some("solo"));
}

#[test]
fn remove_host_removes_all_references_and_never_reuses_its_id() {
    let original = create_manifest();
    let operations = json!([
        {"op": "remove_host", "host": "さくら"},
        {"op": "take_scene", "name": "solo"},
        {"op": "add_host", "host": "さくら"},
    ]);
    let manifest = apply_json(&original, operations).unwrap();
    assert!(manifest.tracks.is_empty());
    assert_eq!(manifest.hosts[&manifest.find_host("b").unwrap()].layout.slots[0].source, None);
    assert_ne!(manifest.find_host("さくら"), original.find_host("さくら"));
}

/// Compares durations on one machine. Without the draft's indexes the ratio exceeds 100.
#[test]
#[expect(clippy::disallowed_methods, reason = "the test measures a duration")]
fn the_duration_of_a_change_does_not_grow_with_entries_that_its_cost_omits() {
    let hosts = Vec::from_iter((0..250).map(|index| format!("h{index}")));
    let empty_hosts =
        serde_json::Map::from_iter(hosts.iter().map(|host| (host.clone(), json!({}))));
    let set_scene = |name: usize, hosts: Value| json!({"op": "set_scene", "name": name.to_string(), "scene": {"hosts": hosts}});
    let additions = hosts.iter().map(|host| json!({"op": "add_host", "host": host}));
    let operations = additions.chain([set_scene(0, empty_hosts.into())]).collect();
    let small = apply_json(&Manifest::default(), operations).unwrap();
    let tracks = (0..16_000).map(|index| {
        let track = format!("h{}/{index}", index % 250);
        json!({"op": "add_track", "track": track, "kind": "audio", "bitrate_bps": 1})
    });
    let large = apply_json(&small, tracks.collect()).unwrap();
    let large =
        apply_json(&large, (1..20_000).map(|name| set_scene(name, json!({}))).collect()).unwrap();
    let takes = vec![json!({"op": "take_scene", "name": "0"}); 900];
    let operations = [takes, vec![set_scene(1, json!({})); 19_000]].concat();
    let operations: Vec<Operation> = serde_json::from_value(operations.into()).unwrap();
    let measure_duration = |manifest: &Manifest| {
        let started_at = std::time::Instant::now();
        manifest.apply_operations(&operations).unwrap();
        started_at.elapsed()
    };
    assert!((0..5).any(|_| measure_duration(&large) < 20 * measure_duration(&small)));
}

/// Returns how often applying `operations` scans all layouts and scenes.
fn count_scans(manifest: &Manifest, operations: impl Iterator<Item = Value>) -> usize {
    SCAN_COUNT.set(0);
    apply_json(manifest, operations.collect()).unwrap();
    SCAN_COUNT.get()
}

#[test]
fn the_removals_of_a_change_share_one_scan_even_if_their_names_are_added_again() {
    let list_operations = |ops: &'static [&str]| {
        (0..249).flat_map(move |index| {
            ops.iter().map(move |op| match *op {
                "update_host" => json!({"op": op, "host": format!("h{index}"), "role": "relay"}),
                _ => json!({"op": op, "host": format!("h{index}")}),
            })
        })
    };
    let manifest = apply_json(&Manifest::default(), list_operations(&["add_host"]).collect());
    for ops in [&["remove_host"][..], &["remove_host", "add_host", "update_host"]] {
        assert_eq!(count_scans(manifest.as_ref().unwrap(), list_operations(ops)), 1, "ops={ops:?}");
    }
}

#[test]
fn scenes_that_fit_only_after_removals_are_counted_exactly_with_two_scans() {
    let tracks = Vec::from_iter((0..49).map(|index| format!("a/{index}")));
    let subscriptions = Vec::from_iter(tracks.iter().map(|track| json!({"track": track})));
    let slots = Vec::from_iter((0..49).map(|index| json!({"name": index.to_string()})));
    let set_scene = |name: usize, host: Value| json!({"op": "set_scene", "name": name.to_string(), "scene": {"hosts": {"b": host}}});
    let hosts = ["a", "b"].map(|host| json!({"op": "add_host", "host": host}));
    let add_track =
        |track| json!({"op": "add_track", "track": track, "kind": "audio", "bitrate_bps": 1});
    let scenes = (0..1000).map(|name| {
        set_scene(name, json!({"subscriptions": subscriptions, "layout": {"slots": slots}}))
    });
    let operations = hosts.into_iter().chain(tracks.iter().map(add_track)).chain(scenes);
    let full = apply_json(&Manifest::default(), operations.collect()).unwrap();
    // Each removal frees 1,000 entries, and each further scene takes 2.
    let operations = (0..10).flat_map(|index| {
        let scenes = (0..500).map(move |name| set_scene(1000 + 500 * index + name, json!({})));
        [json!({"op": "remove_track", "track": tracks[index]})].into_iter().chain(scenes)
    });
    assert_eq!(count_scans(&full, operations.clone()), 2);
    let apply_with = |operation: Value| {
        let suffix = [operation, set_scene(9999, json!({}))];
        apply_json(&full, operations.clone().chain(suffix).collect())
    };
    let error = apply_with(add_track(&tracks[0])).unwrap_err();
    assert!(error.to_string().contains("to 100002"), "{error}");
    apply_with(json!({"op": "remove_scene", "name": "1000"})).unwrap();
}

/// Tries each sequence of up to 5 operations in one change and in separate ones.
#[test]
fn pending_removals_are_invisible_to_later_operations() {
    let setup = [
        json!({"op": "add_host", "host": "a"}),
        json!({"op": "add_host", "host": "b"}),
        json!({"op": "add_track", "track": "a/v", "kind": "video", "bitrate_bps": 1}),
        json!({"op": "set_scene", "name": "s", "scene": {"hosts": {"b": {
            "subscriptions": [{"track": "a/v"}], "layout": {"slots": [{"name": "m", "source": "a/v"}]},
        }}}}),
        json!({"op": "take_scene", "name": "s"}),
    ];
    let others = [
        json!({"op": "remove_host", "host": "a"}),
        json!({"op": "remove_host", "host": "b"}),
        json!({"op": "remove_track", "track": "a/v"}),
        json!({"op": "update_host", "host": "b", "role": "relay"}),
        json!({"op": "leave_scene", "host": "b"}),
    ];
    let base = apply_json(&Manifest::default(), json!(setup)).unwrap();
    let choices: Vec<Operation> = serde_json::from_value([setup, others].concat().into()).unwrap();
    let mut stack = vec![(Vec::new(), base.clone())];
    while let Some((prefix, manifest)) = stack.pop() {
        for choice in choices.chunks(1) {
            let operations = [&prefix[..], choice].concat();
            let expected = manifest.apply_operations(choice).ok();
            assert_eq!(base.apply_operations(&operations).ok(), expected, "{operations:?}");
            if let Some(next) = expected.filter(|_| operations.len() < 5) {
                stack.push((operations, Manifest { version: base.version, ..next }));
            }
        }
    }
}

#[test]
fn a_removal_frees_scene_entries_for_the_same_change() {
    let slots = Vec::from_iter((0..98).map(|index| json!({"name": index.to_string()})));
    let set_scene = |name: usize, host: &str| json!({"op": "set_scene", "name": name.to_string(), "scene": {"hosts": {host: {"layout": {"slots": slots}}}}});
    let hosts = ["a", "b"].map(|host| json!({"op": "add_host", "host": host}));
    let operations = hosts.into_iter().chain((0..1000).map(|name| set_scene(name, "a")));
    let full = apply_json(&Manifest::default(), operations.collect()).unwrap();
    apply_json(&full, json!([set_scene(1000, "b")])).unwrap_err();
    apply_json(&full, json!([{"op": "remove_host", "host": "a"}, set_scene(1000, "b")])).unwrap();
}

#[test]
fn operations_have_the_same_effect_in_one_change_and_in_separate_ones() {
    let take = json!({"op": "take_scene", "name": "solo"});
    let subscribe = json!({"op": "subscribe", "host": "b", "track": "さくら/mic"});
    let operations = [
        take.clone(),
        subscribe.clone(),
        take.clone(),
        subscribe,
        json!({"op": "remove_track", "track": "さくら/mic"}),
        json!({"op": "set_scene", "name": "solo", "scene": {"hosts": {"b": {}}}}),
        take,
    ];
    let mut expected = create_manifest();
    for (index, operation) in operations.iter().enumerate() {
        expected = Manifest { version: 2, ..apply_json(&expected, json!([operation])).unwrap() };
        assert_eq!(apply_json(&create_manifest(), json!(operations[..=index])).unwrap(), expected);
        expected.version = 1;
    }
}
