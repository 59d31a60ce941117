use serde_json::{Value, json};

use super::*;

const ALL_FRAMES: FrameFilter = FrameFilter { host: None, track: None, count: 5 };

fn create_completion(frame: u64, from: u32, sent_age_ms: u32, received_age_ms: u32) -> Value {
    json!({
        "type": "frame_completed", "frame": frame, "from": from, "retransmitted": false,
        "sent_age_us": sent_age_ms * 1000, "received_age_us": received_age_ms * 1000,
    })
}

fn create_publication(frame: u64) -> Value {
    json!({
        "type": "published", "track": "host-0/camera", "frame": frame, "sequence": frame,
        "kind": "video", "keyframe": frame == 0,
    })
}

/// Host 0 publishes frames at 0, 30 and 60 ms. Host 2 gets the first from its backup, host 1, after
/// the second, and never gets the third. No route addresses the second to host 1.
fn write_traces() -> tempfile::TempDir {
    let request = json!({"type": "repair_requested", "supplier": 1, "cause": "hole", "frame": 0});
    let traces = [
        vec![(0, create_publication(0)), (30, create_publication(1)), (60, create_publication(2))],
        vec![(25, create_completion(0, 0, 5, 25)), (82, create_completion(2, 0, 2, 22))],
        vec![
            (70, create_completion(1, 0, 0, 40)),
            (100, request),
            (130, create_completion(0, 1, 120, 130)),
            (450, json!({"type": "frames_skipped", "frame": 2, "count": 1})),
        ],
        vec![(20, create_completion(0, 0, 0, 20)), (65, create_completion(1, 0, 15, 35))],
    ];
    write_trace_files(traces)
}

fn write_trace_files(traces: impl IntoIterator<Item = Vec<(i64, Value)>>) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    for (host, events) in traces.into_iter().enumerate() {
        let joined = json!({"type": "joined", "host": host, "name": format!("host-{host}")});
        let mut lines = [(0, joined)].into_iter().chain(events).map(|(time_ms, mut event)| {
            event["unix_time_us"] = json!(time_ms * 1000);
            event["stream"] = json!({"track": 0, "rendition": 0});
            event["incarnation"] = json!(1);
            event["route"] = json!(0);
            event
        });
        std::fs::write(directory.path().join(format!("{host}.trace")), lines.join("\n")).unwrap();
    }
    directory
}

#[test]
fn delay_is_divided_among_hops_and_causes() {
    use DelayCause::*;
    let directory = write_traces();
    let explanation = explain_frames(&[directory.path().into()], &ALL_FRAMES).unwrap();
    let list_delays = |index: usize| {
        explanation.slowest_frames[index].hops.iter().map(|hop| hop.delay_ms.clone()).collect_vec()
    };
    let repaired_hop = DelayBreakdown::from([(Detection, 75.0), (Backfill, 20.0), (Path, 10.0)]);
    assert_eq!(list_delays(0), [[(Queue, 5.0), (Path, 20.0)].into(), repaired_hop]);
    assert_eq!(list_delays(1), [[(Queue, 0.0), (Path, 40.0), (Reordering, 60.0)].into()]);

    let skipped = &explanation.skipped_frames[0];
    assert_eq!((&*skipped.host, skipped.frame, skipped.skipped_count), ("host-2", 2, 1));
    assert!(explanation.to_string().contains("host-0 -> host-2: incomplete"), "{explanation}");
}

#[test]
fn gap_spans_only_frames_addressed_to_the_host() {
    let directory = write_traces();
    let explanation = explain_frames(&[directory.path().into()], &ALL_FRAMES).unwrap();
    let gaps = explanation.longest_gaps.iter();
    let gaps = gaps.map(|gap| (&*gap.next_frame.host, gap.next_frame.frame, gap.gap_ms));
    assert_eq!(gaps.collect_vec(), [("host-3", 1, 45.0)]);
}

#[test]
fn gap_includes_the_wait_for_a_segment() {
    let segment = json!({"type": "segment_installed", "first_frame": 1, "from": 0});
    let directory = write_trace_files([
        vec![(0, create_publication(0)), (30, create_publication(1))],
        vec![
            (20, create_completion(0, 0, 0, 20)),
            (50, create_completion(1, 0, 0, 20)),
            (170, segment),
        ],
    ]);
    let explanation = explain_frames(&[directory.path().into()], &ALL_FRAMES).unwrap();
    assert_eq!(explanation.longest_gaps[0].gap_ms, 150.0);
}

#[test]
fn unusable_input_names_its_cause() {
    let (directory, empty_directory) = (write_traces(), tempfile::tempdir().unwrap());
    let path = directory.path().to_owned();
    let unknown_host = FrameFilter { host: Some("nobody".into()), ..ALL_FRAMES };
    for (paths, filter, expected) in [
        (vec![empty_directory.path().into()], &ALL_FRAMES, "--trace"),
        (vec![path.clone(), path.clone()], &ALL_FRAMES, "repeats host=0"),
        (vec![path], &unknown_host, "host=nobody"),
    ] {
        let message = explain_frames(&paths, filter).unwrap_err().to_string();
        assert!(message.contains(expected), "message={message:?}, expected {expected:?}");
    }
}

#[test]
fn the_typical_delay_includes_the_time_in_the_publisher() {
    use DelayCause::*;
    let directory = write_trace_files([
        vec![(0, create_publication(0)), (0, create_completion(0, 0, 15, 15))],
        vec![(25, create_completion(0, 0, 20, 40))],
    ]);
    let explanation = explain_frames(&[directory.path().into()], &ALL_FRAMES).unwrap();
    let summary = &explanation.classes[&FrameClass::Keyframe];
    assert_eq!(summary.typical_delay_ms, [(Stage, 15.0), (Queue, 5.0), (Path, 20.0)].into());
    assert_eq!((summary.typical_hop_count, summary.typical_propagation_ms), (1.0, 20.0));
}
