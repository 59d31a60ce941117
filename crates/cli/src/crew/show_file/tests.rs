use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::operation::Operation;

use super::*;

const EXAMPLE: &str = include_str!("../../../../../examples/show.toml");
const DUET: &str = r#"
[hosts.aoi]
tracks.main = { kind = "video", bitrate = "1.5 Mbps" }
tracks.extra = { kind = "audio", bitrate = "64 kbps" }
[hosts."さくら"]
subscriptions = ["aoi/main", { track = "aoi/extra", priority = 1 }]
layout.slots = [{ name = "full", source = "aoi/main" }]
[scenes.solo."さくら"]
subscriptions = ["aoi/extra"]
"#;

pub(super) fn export_manifest(manifest: &Manifest) -> ShowFile {
    ManifestView::from(manifest).into()
}

pub(super) fn compute_diff(
    manifest: &Manifest,
    text: &str,
    prune: bool,
) -> anyhow::Result<Vec<Operation>> {
    let options = DiffOptions { prune, leave_scene: false };
    let target = ShowFile::parse_text(text)?;
    let current = ShowFile::describe_manifest(manifest.into(), &target);
    Ok(current.compute_diff(target, options)?.operations)
}

pub(super) fn apply_text(manifest: &Manifest, text: &str, prune: bool) -> anyhow::Result<Manifest> {
    let operations = compute_diff(manifest, text, prune)?;
    Ok(if operations.is_empty() {
        manifest.clone()
    } else {
        manifest.apply_operations(&operations)?
    })
}

pub(super) fn build_manifest(text: &str) -> Manifest {
    apply_text(&Manifest::default(), text, false).unwrap()
}

#[test]
fn one_change_turns_any_show_into_any_other() {
    let texts = [
        EXAMPLE.replace("role = \"performer\"", ""),
        DUET.to_owned(),
        DUET.replace("\"audio\"", "\"video\""),
        DUET.replace("[hosts.aoi]", "[hosts.aoi]\nprivate = true"),
        DUET.replace("[hosts.\"さくら\"]", "[hosts.\"さくら\"]\nprivate = true"),
        DUET.replace("\"1.5 Mbps\"", "\"3 Mbps\", renditions = { low = \"1 Mbps\" }"),
        DUET.replace(
            "\"1.5 Mbps\"",
            "\"3 Mbps\", renditions.low = { bitrate = \"1 Mbps\", size = \"640 × 360\" }",
        ),
        DUET.replace("\"64 kbps\"", "\"64 kbps\", max_input_delay = \"500 ms\""),
        DUET.replace("priority = 1", "standby = true"),
        DUET.replace("priority = 1", "bus = \"Monitor\""),
        DUET.replace("priority = 1", "bus = \"program\""),
        DUET.replace("[\"aoi/extra\"]", "[{ track = \"aoi/extra\", bus = \"monitor\" }]"),
        DUET.replace("main", "camera").replace("solo", "finale"),
        DUET.replace("[\"aoi/main\", ", "["),
        "[hosts.aoi]\nrole = \"relay\"".to_owned(),
        "[hosts.\"さくら\"]\nrole = \"relay\"\nuplink = \"1 Gbps\"".to_owned(),
    ];
    for source in &texts {
        for target in &texts {
            let manifest = apply_text(&build_manifest(source), target, true).unwrap();
            assert_eq!(export_manifest(&manifest), ShowFile::parse_text(target).unwrap());
            assert_eq!(compute_diff(&manifest, target, true).unwrap(), []);
        }
    }
}

#[test]
fn a_host_on_a_scene_gets_new_talkback_but_no_voice_leaves_its_program() {
    let take = [Operation::TakeScene { name: "solo".into() }];
    let manifest = build_manifest(DUET).apply_operations(&take).unwrap();
    let text = DUET
        .replace("priority = 1 }", r#"bus = "monitor" }, { track = "crew/cue", bus = "monitor" }"#)
        + "[hosts.crew]\ntracks.cue = { kind = \"audio\", bitrate = \"64 kbps\" }";
    let view = ManifestView::from(&apply_text(&manifest, &text, false).unwrap());
    let buses = Vec::from_iter(view.subscriptions.iter().map(|entry| (&*entry.track, entry.bus)));
    assert_eq!(buses, [("aoi/extra", Bus::Program), ("crew/cue", Bus::Monitor)]);
}

#[test]
fn no_file_starts_or_ends_a_break() {
    let on_air = build_manifest(DUET);
    let in_break = on_air.apply_operations(&[Operation::StartBreak { host: None }]).unwrap();
    let exported = export_manifest(&in_break).format_text(true).unwrap();
    assert!(build_manifest(&exported).breaks.is_empty());
    for prune in [false, true] {
        assert_eq!(compute_diff(&on_air, &exported, prune).unwrap(), []);
        assert_eq!(compute_diff(&in_break, DUET, prune).unwrap(), []);
    }
}

#[test]
fn talkback_to_a_group_leaves_its_own_member_on_air() {
    let text = r#"
        groups.cast = ["aoi", "mc"]
        [hosts."@cast"]
        tracks.voice = { kind = "audio", bitrate = "64 kbps" }
        subscriptions = [{ track = "mc/voice", bus = "monitor" }]
    "#;
    let manifest = build_manifest(text);
    let track = &manifest.tracks[&manifest.find_track("mc/voice").unwrap()];
    let buses = ["aoi", "mc"].map(|name| manifest.find_bus(track, manifest.find_host(name)?));
    assert_eq!(buses, [Some(Bus::Monitor), Some(Bus::Program)]);
}

#[test]
fn an_exported_manifest_has_no_diff() {
    let manifest = build_manifest(EXAMPLE);
    let text = export_manifest(&manifest).format_text(true).unwrap();
    assert_eq!(compute_diff(&manifest, &text, true).unwrap(), []);
}

#[test]
fn no_host_or_scene_is_removed_without_prune() {
    let manifest = build_manifest(DUET);
    assert_eq!(compute_diff(&manifest, "[hosts]", false).unwrap(), []);
}

#[test]
fn making_a_host_private_changes_only_that_host() {
    let text = DUET.replace("[hosts.aoi]", "[hosts.aoi]\nprivate = true");
    let expected = Operation::UpdateHost {
        host: "aoi".into(),
        role: None,
        private: Some(true),
        uplink_bps: None,
    };
    assert_eq!(compute_diff(&build_manifest(DUET), &text, false).unwrap(), [expected]);
    assert_eq!(compute_diff(&build_manifest(&text), DUET, false).unwrap(), []);
}

#[test]
fn a_file_with_only_scenes_changes_no_host() {
    for prune in [false, true] {
        let operations = compute_diff(&build_manifest(DUET), "[scenes.solo.aoi]", prune).unwrap();
        assert!(matches!(operations[..], [Operation::SetScene { .. }]), "{operations:?}");
    }
}

#[test]
fn taken_scenes_stay_on_air_unless_the_file_or_the_user_knows_of_them() {
    let text = format!("{DUET}[scenes.second.aoi]");
    let mut manifest = build_manifest(&text);
    for name in ["solo", "second"] {
        manifest =
            manifest.apply_operations(&[Operation::TakeScene { name: name.into() }]).unwrap();
        assert_eq!(compute_diff(&manifest, &text, true).unwrap(), []);
    }
    let operations = compute_diff(&manifest, &text.replace("64 kbps", "96 kbps"), true).unwrap();
    assert!(matches!(operations[..], [Operation::UpdateTrack { .. }]), "{operations:?}");

    let exported = export_manifest(&manifest).format_text(true).unwrap();
    let edited = exported.replacen("[\"aoi/extra\"]", "[\"aoi/extra\", \"aoi/main\"]", 1);
    let operations = compute_diff(&manifest, &edited, true).unwrap();
    assert!(matches!(operations[..], [Operation::Subscribe { .. }]), "{operations:?}");

    let show = ShowFile::parse_text(&text).unwrap();
    let options = DiffOptions { prune: false, leave_scene: true };
    let diff = export_manifest(&manifest).compute_diff(show.clone(), options).unwrap();
    assert_eq!(export_manifest(&manifest.apply_operations(&diff.operations).unwrap()), show);
}

#[test]
fn normalization_of_names_makes_no_diff() {
    let spell_names = |name| DUET.replace("さくら", name).replace("solo", &format!("\"{name}\""));
    let [composed, decomposed] = ["ガク", "カ\u{3099}ク"].map(spell_names);
    let manifest = build_manifest(&composed);
    assert_eq!(compute_diff(&manifest, &decomposed, true).unwrap(), []);
    let error =
        compute_diff(&manifest, &format!("{decomposed}[hosts.\"ガク\"]"), true).unwrap_err();
    assert!(error.to_string().contains("two spellings"), "error={error}");
}

#[test]
fn spelling_of_keywords_and_units_makes_no_diff() {
    let text = DUET.replace("\"video\"", "\" Video \"").replace("1.5 Mbps", "1500 KBIT/S");
    assert_eq!(compute_diff(&build_manifest(DUET), &text, true).unwrap(), []);
}

#[test]
fn an_invalid_file_is_reported_with_its_value() {
    let with_size = |size: &str| {
        let rendition = format!("renditions.low = {{ bitrate = \"1 Mbps\", size = {size:?} }}");
        DUET.replace("\"1.5 Mbps\"", &format!("\"1.5 Mbps\", {rendition}"))
    };
    for (text, expected) in [
        ("[hosts.さくら]".to_owned(), "Put quotes around the name"),
        (String::new(), "has no hosts and no scenes"),
        (format!("format_version = 2\n{DUET}"), "format_version=2"),
        (DUET.replace("\"1.5 Mbps\"", "1500"), "bitrate=1500 must be a string with a unit"),
        (with_size("360p"), "size=\"360p\" must be in pixels"),
        (with_size("640x0"), "size.height=0"),
        (DUET.replace("1.5 Mbps", "1,5 Mbps"), "comma is ambiguous"),
        (
            DUET.replace("\"audio\"", "\"sound\""),
            "line 4: hosts.aoi.tracks.extra.kind=\"sound\" must be",
        ),
        (DUET.replace("priority", "prio"), "subscriptions[1].prio is not a known field"),
        (DUET.replace("track = \"aoi/extra\"", "track = \"aoi/main\""), "listed twice"),
        (DUET.replace("tracks.main", "tracks.other"), "track=\"aoi/main\" is not"),
        (DUET.replacen("main", "other", 2), "source=\"aoi/main\" is not"),
    ] {
        let error = apply_text(&build_manifest(DUET), &text, true).unwrap_err();
        assert!(error.to_string().contains(expected), "expected={expected:?} error={error}");
    }
}

#[test]
fn an_export_changes_a_host_only_while_it_shows_the_scene_of_that_export() {
    let take_removed_scene = |manifest: &Manifest, track: &str| {
        let scene = serde_json::json!({"hosts": {"さくら": {"subscriptions": [{"track": track}]}}});
        let operations = serde_json::json!([{"op": "set_scene", "name": "next", "scene": scene},
            {"op": "take_scene", "name": "next"}, {"op": "remove_scene", "name": "next"}]);
        manifest.apply_operations(&serde_json::from_value::<Vec<_>>(operations).unwrap()).unwrap()
    };
    let intro = take_removed_scene(&build_manifest(DUET), "aoi/main");
    let exported = export_manifest(&intro).format_text(true).unwrap();
    let edited = exported.replace("subscriptions = [\"aoi/main\"]", "subscriptions = []");
    assert_eq!(compute_diff(&intro, &edited, false).unwrap().len(), 1);

    let finale = take_removed_scene(&intro, "aoi/extra");
    assert_eq!(compute_diff(&finale, &exported, false).unwrap(), []);
}

#[test]
fn an_export_changes_a_host_after_a_scene_was_taken_for_another_host() {
    let take_scene = |manifest: &Manifest, name: &str| {
        manifest.apply_operations(&[Operation::TakeScene { name: name.into() }]).unwrap()
    };
    let solo = take_scene(&build_manifest(&format!("{DUET}[scenes.second.aoi]")), "solo");
    let exported = export_manifest(&solo).format_text(true).unwrap();
    let edited = exported.replacen("[\"aoi/extra\"]", "[\"aoi/extra\", \"aoi/main\"]", 1);

    let operations = compute_diff(&take_scene(&solo, "second"), &edited, false).unwrap();
    assert!(matches!(operations[..], [Operation::Subscribe { .. }]), "{operations:?}");
}

fn apply_json(manifest: &Manifest, operations: serde_json::Value) -> Manifest {
    let operations: Vec<Operation> = serde_json::from_value(operations).unwrap();
    manifest.apply_operations(&operations).unwrap()
}

fn take_scene(manifest: &Manifest, name: &str) -> Manifest {
    manifest.apply_operations(&[Operation::TakeScene { name: name.into() }]).unwrap()
}

#[test]
fn an_export_under_a_scene_with_other_content_does_not_take_that_scene_off_air() {
    let export = export_manifest(&take_scene(&build_manifest(DUET), "solo")).format_text(false);
    let (hosts, scenes) = export.as_ref().unwrap().split_once("[scenes.").unwrap();
    let text = format!("{hosts}[scenes.{}", scenes.replace("aoi/extra", "aoi/main"));
    let manifest = take_scene(&build_manifest(&text), "solo");
    assert_eq!(compute_diff(&manifest, &text, false).unwrap(), []);
}

#[test]
fn an_export_can_be_edited_repeatedly_and_during_talkback() {
    let scenes = "layout.slots = [{ name = 'first' }]\n[scenes.other.aoi]\n";
    let talk = serde_json::json!([
        {"op": "add_track", "track": "aoi/mic", "kind": "audio", "bitrate_bps": 64000},
        {"op": "subscribe", "host": "さくら", "track": "aoi/mic", "bus": "monitor"},
    ]);
    for (last_scene, names) in [("solo", &["second", "third"][..]), ("other", &["second"])] {
        for replaced_count in [1, 2] {
            let manifest = take_scene(&build_manifest(&format!("{DUET}{scenes}")), "solo");
            let manifest = take_scene(&manifest, last_scene);
            let export = export_manifest(&manifest).format_text(false).unwrap();
            let mut manifest = apply_json(&manifest, talk.clone());
            for name in names {
                let text = export.replacen("first", name, replaced_count);
                manifest = apply_text(&manifest, &text, false).unwrap();
                let hosts = export_manifest(&manifest).hosts.unwrap();
                assert_eq!(hosts["さくら"].layout.slots[0].name, *name, "last_scene={last_scene}");
            }
        }
    }
}

#[test]
fn a_file_with_a_monitor_can_be_applied_again_and_prunes_no_other_monitor() {
    let text = format!("{DUET}[hosts.wall]\nrole = 'monitor'\nprivate = true");
    let addition = serde_json::json!([{"op": "add_host", "host": "crew", "role": "monitor"}]);
    let manifest = apply_json(&build_manifest(&text), addition);
    assert_eq!(compute_diff(&manifest, &text, true).unwrap(), []);
}

#[test]
fn an_export_escapes_the_control_characters_of_a_label() {
    for label in ["\u{9b}2J", "\"\\\u{9b}\u{7f}", "a\nb\u{1b}'"] {
        let layout = serde_json::json!({"slots": [{"name": "main", "label": label}]});
        let operations = serde_json::json!([{"op": "set_layout", "host": "aoi", "layout": layout}]);
        let show = export_manifest(&apply_json(&build_manifest(DUET), operations));
        let text = show.format_text(true).unwrap();
        assert!(!text.contains(|it: char| it.is_control() && it != '\n'), "{text:?}");
        assert_eq!(ShowFile::parse_text(&text).unwrap(), show);
    }
}

#[test]
fn a_file_keeps_the_broadcast_of_a_guest_who_was_swapped_into_an_earlier_scene() {
    let build_text = |player: &str| {
        format!(
            r#"
            seats.player = "{player}"
            groups.cast = ["mc", "aoi", "guest"]
            hosts."@cast".tracks.voice = {{ kind = "audio", bitrate = "64 kbps" }}
            scenes.opening."@player".subscriptions = ["mc/voice"]
            scenes.monologue.mc.subscriptions = []
            "#
        )
    };
    let takes = ["opening", "monologue"].map(|name| Operation::TakeScene { name: name.into() });
    let manifest = build_manifest(&build_text("aoi")).apply_operations(&takes).unwrap();
    // What the console's "Swap seats" sends.
    let scene = serde_json::json!({"hosts": {"guest": {"subscriptions": [{"track": "mc/voice"}]}}});
    let swap: Vec<Operation> = serde_json::from_value(serde_json::json!([
        {"op": "subscribe", "host": "guest", "track": "mc/voice", "bus": "program"},
        {"op": "unsubscribe", "host": "aoi", "track": "mc/voice"},
        {"op": "set_scene", "name": "opening", "scene": scene},
        {"op": "enter_scene", "host": "guest"},
        {"op": "leave_scene", "host": "aoi"},
    ]))
    .unwrap();
    let swapped = manifest.apply_operations(&swap).unwrap();
    let applied = apply_text(&swapped, &build_text("guest"), false).unwrap();
    let is_subscribed =
        ManifestView::from(&applied).subscriptions.iter().any(|it| it.host == "guest");
    assert!(is_subscribed, "the file has emptied the guest's broadcast");
}

#[test]
#[should_panic(expected = "the change exceeds the limit of a request")]
fn known_issue_the_export_of_a_large_show_is_too_large_to_apply_to_a_new_session() {
    let hosts = Vec::from_iter((0..40).map(|index| format!("白雪さくらこ{index:02}")));
    let mut text = format!(
        r##"
        groups.cast = {hosts:?}
        [hosts."@cast"]
        tracks.camera = {{ kind = "video", bitrate = "3 Mbps" }}
        tracks.voice = {{ kind = "audio", bitrate = "64 kbps" }}
        [[layouts.gallery.slots]]
        name = "cast"
        grid = ["@cast/camera"]
        label = "{{host}}"
        chroma_key = {{ color = "#00ff00", tolerance = 0.3 }}
        "##
    );
    for index in 0..21 {
        text += &format!("[scenes.round-{index}.\"@cast\"]\n");
        text += "layout = \"gallery\"\nsubscriptions = [\"@cast/voice\"]\n";
    }
    let export = export_manifest(&build_manifest(&text)).format_text(true).unwrap();
    let operations = compute_diff(&Manifest::default(), &export, false).unwrap();
    let byte_count = serde_json::to_vec(&operations).unwrap().len();
    assert!(
        byte_count <= trackmesh_protocol::limits::MAX_REQUEST_BYTES,
        "the change exceeds the limit of a request: byte_count={byte_count}"
    );
}
