use std::collections::BTreeSet;

use trackmesh_checker::{Event, Payload, Recording};

use super::*;

/// `b` draws the camera of `a` as a thumbnail, and a mask covers it from the start of the measurement.
const SESSION: &str = r#"
warm_up = "2s"
duration = "4s"
[[sessions]]
hosts = { a = {}, b = {} }
subscriptions.b = ["a/camera"]
tracks."a/camera" = { kind = "video", bitrate = "800kbps", frames_per_second = 10, keyframe_interval = "1s" }
edits = [{ at = "0s", track = "a/camera", operation = { type = "mask", x = 0, y = 0, width = 0.5, height = 0.5 } }]
layouts.b.slots = [{ name = "main", source = "a/camera", region = { x = 0, y = 0, width = 0.1, height = 0.1 } }]
"#;

fn assert_masked_rendition_arrives(session_keys: &str) {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::fs::write(directory.join("scenario.toml"), [SESSION, session_keys].concat()).unwrap();
    run_command(directory, "lab run scenario.toml --record run");
    let records = Recording::read(&directory.join("run")).unwrap().records;
    let pictures = BTreeSet::from_iter(records.iter().filter_map(|record| {
        let Event::FrameDelivered(frame) = &record.event else { return None };
        let Payload::Picture(picture) = frame.payload else { return None };
        Some((frame.rendition, picture.is_transcoded, picture.hidden_region_count))
    }));
    assert!(pictures.contains(&(1, true, 1)), "pictures={pictures:?}");
}

#[test]
fn the_codec_model_runs_as_the_stage_of_a_host() {
    assert_masked_rendition_arrives("");
}

#[test]
fn a_test_pattern_passes_the_real_stage() {
    assert_masked_rendition_arrives("test_pattern = { width = 640, height = 360 }");
}
