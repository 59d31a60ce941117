use serde_json::{Value, json};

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
