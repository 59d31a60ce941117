use trackmesh_protocol::layout::Region;
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::operation::Operation;

use super::tests::{apply_text, build_manifest, compute_diff, export_manifest};
use super::*;

const FESTIVAL: &str = include_str!("../../../../../examples/festival.toml");
const TRIO: &str = r#"
seats.lead = "aoi"
groups.band = ["@lead", "さくら", "ren"]
layouts.all.slots = [{ name = "tile", grid = ["@band/camera"], label = "{host}!" }]
[hosts."@band"]
tracks.camera = { kind = "video", bitrate = "1 Mbps" }
tracks.voice = { kind = "audio", bitrate = "64 kbps" }
layout = "all"
subscriptions = ["@band/voice", { track = "@lead/voice", priority = 5 }]
"#;

fn assert_exact_export(manifest: &Manifest) -> String {
    let show = export_manifest(manifest);
    let [expanded, compact] = [false, true].map(|it| show.format_text(it).unwrap());
    assert!(!expanded.contains("[groups]"));
    for text in [&expanded, &compact] {
        assert_eq!(ShowFile::parse_text(text).unwrap(), show, "{text}");
    }
    compact
}

#[test]
fn groups_and_a_shared_layout_imply_subscriptions_to_the_tracks_of_others() {
    let text =
        format!("{TRIO}[hosts.ren]\ntracks.camera = {{ kind = 'video', bitrate = '2 Mbps' }}");
    let hosts = ShowFile::parse_text(&text).unwrap().hosts.unwrap();
    let ShowHost { subscriptions, layout, tracks, .. } = &hosts["ren"];
    assert_eq!(
        Vec::from_iter(subscriptions.0.values().map(|it| (&*it.track, it.priority))),
        [("aoi/camera", 0), ("aoi/voice", 5), ("さくら/camera", 0), ("さくら/voice", 0)]
    );
    assert_eq!(Vec::from_iter(tracks.values().map(|it| it.bitrate.0)), [2_000_000, 64_000]);
    assert_eq!(hosts["aoi"].tracks["camera"].bitrate.0, 1_000_000);
    let build_region = |x, y| Region { x, y, width: 0.5, height: 0.5 };
    assert_eq!(
        Vec::from_iter(layout.slots.iter().map(|it| (&*it.name, it.label.as_deref(), it.region))),
        [
            ("tile-1", Some("aoi!"), build_region(0.0, 0.0)),
            ("tile-2", Some("さくら!"), build_region(0.5, 0.0)),
            ("tile-3", Some("ren!"), build_region(0.25, 0.5)),
        ]
    );
}

#[test]
fn a_grid_of_any_size_stays_in_its_region_and_is_exported_as_one_line() {
    for count in 3..=60 {
        let members = Vec::from_iter((0..count).map(|index| format!("h{index}")));
        let region = "region = { x = 0.29, y = 0.1, width = 0.71, height = 0.9 }, label";
        let text = (TRIO.replace(r#"["@lead", "さくら", "ren"]"#, &format!("{members:?}")))
            .replace("\"aoi\"", "\"h0\"")
            .replace("label", region);
        let export = assert_exact_export(&build_manifest(&text));
        assert_eq!(export.matches("grid = [\"@group-1/camera\"]").count(), 1, "{export}");
    }
}

#[test]
fn the_festival_has_at_most_120_lines_also_after_an_export_in_any_scene() {
    assert!(FESTIVAL.lines().count() <= 120);
    let mut manifest = build_manifest(FESTIVAL);
    let show = export_manifest(&manifest);
    assert_eq!(Vec::from_iter(show.scenes.values().map(BTreeMap::len)), [40; 4]);
    for name in show.scenes.into_keys() {
        manifest = manifest.apply_operations(&[Operation::TakeScene { name }]).unwrap();
        let export = assert_exact_export(&manifest);
        assert!(export.lines().count() <= 120, "{export}");
        assert_eq!(compute_diff(&manifest, &export, true).unwrap(), []);
    }
    let reseated = FESTIVAL.replace("presenter = \"host-00\"", "presenter = \"host-33\"");
    let operations = compute_diff(&manifest, &reseated, true).unwrap();
    assert!(matches!(&operations[..], [Operation::SetScene { name, .. }] if name == "opening"));
}

#[test]
fn an_export_is_exact_after_irregular_changes() {
    let text = TRIO.replace("\"ren\"]", "\"ren\", \"yui\", \"kai\", \"mio\"]");
    let (mut manifest, mut applied_count) = (build_manifest(&text), 0);
    let hosts = ["aoi", "さくら", "ren", "yui", "kai", "mio"];
    for step in 0..1000_u64 {
        let hash = Secret(step.to_string()).compute_hash().0.map(usize::from);
        let (host, publisher) = (hosts[hash[0] % 6], hosts[hash[1] % 6]);
        let track = format!("{publisher}/{}", ["camera", "voice"][hash[2] % 2]);
        let mut layout = export_manifest(&manifest).hosts.unwrap()[publisher].layout.clone();
        let operation = match hash[3] % 8 {
            0 => serde_json::json!({"op": "unsubscribe", "host": host, "track": track}),
            1 => {
                serde_json::json!({"op": "subscribe", "host": host, "track": track, "bus": "monitor"})
            }
            2 => {
                serde_json::json!({"op": "update_host", "host": host, "private": hash[4] % 2 == 0})
            }
            3 => {
                layout.slots[hash[4] % 6].label = Some(["{host}", "x"][hash[5] % 2].into());
                serde_json::json!({"op": "set_layout", "host": host, "layout": layout})
            }
            4 => serde_json::json!({"op": "set_layout", "host": host, "layout": layout}),
            _ => {
                serde_json::json!({"op": "subscribe", "host": host, "track": track, "bus": "program", "priority": hash[4] / 200})
            }
        };
        if let Ok(next) = manifest.apply_operations(&[serde_json::from_value(operation).unwrap()]) {
            (manifest, applied_count) = (next, applied_count + 1);
            assert_exact_export(&manifest);
        }
    }
    assert!(applied_count > 500, "applied_count={applied_count}");
}

#[test]
fn an_export_is_exact_if_equally_many_hosts_have_a_track_live_and_on_standby() {
    assert_exact_export(&build_manifest(
        r#"
        groups = { live = ["a", "b", "c"], next = ["d", "e", "f"] }
        [hosts]
        aoi.tracks.camera = { kind = "video", bitrate = "1 Mbps" }
        "@live".subscriptions = ["aoi/camera"]
        "@next".subscriptions = [{ track = "aoi/camera", standby = true }]
        "#,
    ));
}

#[test]
fn a_host_name_may_start_with_the_prefix_in_a_file_without_groups() {
    let track = "tracks.voice = { kind = 'audio', bitrate = '64 kbps' }";
    let text = ["@aoi", "ren", "yui"].map(|name| format!("[hosts.'{name}']\n{track}\n")).concat();
    let export =
        assert_exact_export(&build_manifest(&format!("{text}subscriptions = ['@aoi/voice']")));
    assert!(export.contains("[hosts.\"@aoi\"]"), "{export}");
}

#[test]
fn an_invalid_group_or_layout_is_reported_with_its_value() {
    let conflict = "groups.copy = ['@band']\nhosts.'@copy'.layout = {}\ngroups.band";
    let members = Vec::from_iter((0..250).map(|index| index.to_string()));
    let scenes =
        (0..40).map(|index| format!("scenes.{index}.'@all'.subscriptions = ['@all/voice']\n"));
    for (text, expected) in [
        (TRIO.replace("@band/voice", "@bnad/voice"), "group=\"bnad\" is in neither"),
        (TRIO.replace("\"ren\"", "\"@band\""), "contains itself"),
        (TRIO.replace("\"aoi\"", "\"@band\""), "seats.lead=\"@band\" must be a host"),
        (TRIO.replace("seats.lead", "seats.band = 'x'\nseats.lead"), "defined twice"),
        (TRIO.replace("\"all\"", "\"al\""), "layout=\"al\" is not in [layouts]"),
        (TRIO.replace("\"all\"", "3"), "hosts.@band.layout=3"),
        (TRIO.replace("grid = [\"@band/camera\"]", "source = '@band/camera'"), "use grid"),
        (TRIO.replace("label", "columns = 0, label"), "columns=0"),
        (TRIO.replace("label", "source = 'aoi/camera', label"), "both source and grid"),
        (TRIO.replace("@band/camera", "@band/screen"), "track=\"ren/screen\" is not"),
        (TRIO.replace("groups.band", conflict), "two groups of equal size give host="),
        (format!("groups.all = {members:?}\n{}", String::from_iter(scenes)), "over 250000 sub"),
    ] {
        let error = format!("{:#}", apply_text(&Manifest::default(), &text, true).unwrap_err());
        assert!(error.contains(expected), "expected={expected:?} error={error}");
    }
}

#[test]
fn any_spelling_of_the_prefix_or_of_a_name_gives_the_same_show() {
    let text = format!(
        "{TRIO}[hosts.ren]\nsubscriptions = [{{ track = 'さくら/camera', priority = 9 }}]\n"
    )
    .replace("さくら", "ぼたん")
    .replace("camera", "ビデオ")
    .replace("tracks.ビデオ", "tracks.'ビデオ'")
        + "[hosts.'ぼたん']\nprivate = true\n";
    let expected = export_manifest(&build_manifest(&text));
    for (clean, typed) in [("@", "＠"), ("ぼ", "ほ\u{3099}"), ("ビ", "ヒ\u{3099}")] {
        // The first occurrence of a name may give the manifest its spelling.
        for (offset, _) in text.match_indices(clean) {
            let variant = format!("{}{typed}{}", &text[..offset], &text[offset + clean.len()..]);
            let manifest = build_manifest(&variant);
            assert_eq!(compute_diff(&manifest, &variant, true).unwrap(), [], "{variant}");
            let export = export_manifest(&manifest).format_text(false).unwrap();
            assert_eq!(ShowFile::parse_text(&export.replace(typed, clean)).unwrap(), expected);
        }
    }
}

#[test]
fn a_full_width_prefix_is_a_host_only_beside_the_groups_of_an_export() {
    let text = "groups.group-1 = ['＠aoi', 'ren']\nhosts.'＠group-1'.private = true";
    let hosts = ShowFile::parse_text(text).unwrap().hosts.unwrap();
    assert_eq!(Vec::from_iter(hosts.keys()), ["ren", "＠aoi"]);
    let error = ShowFile::parse_text(&text.replace("group-1", "cast")).unwrap_err();
    assert!(format!("{error:#}").contains("group=\"aoi\" is in neither"), "{error:#}");
}

#[test]
fn equally_large_groups_that_disagree_are_an_error_in_any_order_unless_the_host_overrides_them() {
    for values in 0..16 {
        let text = String::from_iter((0..4).map(|index| {
            let is_private = values >> index & 1 == 1;
            format!("groups.g{index} = ['aoi']\nhosts.'@g{index}'.private = {is_private}\n")
        }));
        assert_eq!(ShowFile::parse_text(&text).is_ok(), [0, 15].contains(&values), "{text}");
        ShowFile::parse_text(&format!("{text}hosts.aoi.private = true")).unwrap();
    }
}

#[test]
fn a_seat_is_a_source_in_a_layout_that_is_not_shared() {
    let scene = "[scenes.solo.ren]\nlayout.slots = [{ name = 'main', source = '@lead/camera' }]";
    let show = ShowFile::parse_text(&format!("{TRIO}{scene}")).unwrap();
    assert_eq!(show.scenes["solo"]["ren"].layout.slots[0].source.as_deref(), Some("aoi/camera"));
}

#[test]
fn a_small_file_that_expands_beyond_the_limits_is_refused() {
    let members = Vec::from_iter((0..120).map(|index| index.to_string()));
    let slots = Vec::from_iter((0..128).map(|index| format!("{{ name = '{index}' }}"))).join(",");
    let build_grid = |label_bytes| {
        let label = "x".repeat(label_bytes);
        format!("layouts.all.slots = [{{ name = 't', grid = ['@all/v'], label = '{label}' }}]\n")
    };
    let long_label = format!("layout.slots = [{{ name = 'a', label = '{}' }}]", "x".repeat(99_999));
    for (header, table, expected) in [
        (build_grid(1), "layout = 'all'".to_owned(), "over 250000 subscriptions"),
        (build_grid(10_000), "layout = 'all'".to_owned(), "label.length=10000"),
        (String::new(), format!("layout.slots = [{slots}]"), "over 250000 subscriptions"),
        (String::new(), long_label, "bytes of names and labels"),
    ] {
        let scenes = (0..20).map(|index| format!("scenes.{index}.'@all'.{table}\n"));
        let text = format!("groups.all = {members:?}\n{header}{}", String::from_iter(scenes));
        let error = format!("{:#}", ShowFile::parse_text(&text).map(drop).unwrap_err());
        assert!(error.contains(expected), "expected={expected:?} error={error}");
    }
}
