//! Plans follow what publishers measure: the bitrate and the crop of their frames.

use itertools::Itertools;
use trackmesh_checker::Event;

use super::*;

#[test]
fn an_encoder_above_its_declared_bitrate_is_planned_again_without_a_missed_frame() {
    let text = "
        warm_up = '1s'
        duration = '5s'
        site_delays_ms = [[20]]
        [[sessions]]
        hosts = { a = {}, b = {}, c = {}, d = {} }
        tracks.'a/camera' = { kind = 'video', bitrate = '1 Mbps', trace = [[8000, true], [8000]] }
        subscriptions = { b = ['a/camera'], c = ['a/camera'], d = ['a/camera'] }";
    let (workload, directory) = (expand_text(text, 1), tempfile::tempdir().unwrap());
    let recording = simulate(&workload, Some(directory.path())).unwrap();
    assert_eq!(trackmesh_checker::check(&recording, &workload.criteria).metrics.missed_frames, 0);
    let trace = std::fs::read_to_string(directory.path().join("director.jsonl")).unwrap();
    let bitrates_bps = trace.lines().filter_map(|line| {
        let record: serde_json::Value = serde_json::from_str(line).unwrap();
        record["plan"]["routes"][0]["bitrate_bps"].as_u64()
    });
    assert_eq!(bitrates_bps.dedup().collect_vec(), [1_000_000, 2_000_000]);
}

#[test]
fn only_a_lasting_crop_edit_raises_the_rendition_until_its_clear() {
    for (crop_duration, expected) in [("1s", &[2][..]), ("4s", &[2, 1, 2])] {
        let text = format!(
            "duration = '6s'
            [[sessions]]
            hosts = {{ a = {{}}, b = {{}} }}
            tracks.'a/camera' = {{ kind = 'video', bitrate = '3 Mbps' }}
            subscriptions.b = ['a/camera']
            [[sessions.edits]]
            at = '0s'
            track = 'a/camera'
            clear_after = '{crop_duration}'
            operation = {{ type = 'crop', x = 0, y = 0, width = 0.5, height = 0.5 }}
            [[sessions.layouts.b.slots]]
            name = 'main'
            source = 'a/camera'
            region = {{ x = 0, y = 0, width = 0.333, height = 0.333 }}"
        );
        let recording = simulate(&expand_text(&text, 1), None).unwrap();
        let renditions = recording.records.iter().filter_map(|record| match &record.event {
            Event::FrameDelivered(frame) => Some(frame.rendition),
            _ => None,
        });
        assert_eq!(renditions.dedup().collect_vec(), expected);
    }
}
