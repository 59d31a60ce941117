use std::fs;

use trackmesh_checker::*;

use crate::fixture::*;

#[test]
fn binary_and_json_lines_files_give_the_same_report() {
    let run = Fixture::new();
    let directory = tempfile::tempdir().unwrap();
    run.recording.write(directory.path(), "run").unwrap();
    let recording = Recording::read(directory.path()).unwrap();
    assert_eq!(check(&recording, &run.criteria), run.build_report());

    let export_path = directory.path().join("export.jsonl");
    recording.export_json_lines(fs::File::create(&export_path).unwrap()).unwrap();
    assert_eq!(Recording::read(&export_path).unwrap(), recording);
}

/// `lab run --engine sim` and `lab compact` of 0.2.2 wrote it: three hosts that measure their limits,
/// one track and a blank. The figures are those of that release's report.
#[test]
fn a_recording_of_an_earlier_release_gives_the_same_figures() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/run-0.2.2.tmrec");
    let report = check(&Recording::read(path.as_ref()).unwrap(), &Criteria::default());
    assert_eq!(report.violations, []);
    assert_eq!((report.metrics.expected_frames, report.metrics.missed_frames), (240, 0));
    assert_eq!(report.metrics.mean_measured_limit_mbps, Some(3.9928533333333327));
}

#[test]
fn files_from_machines_with_offset_and_drift_merge_onto_one_clock() {
    let run = Fixture::new();
    let (mut remote, mut local) = (Recording::default(), Recording::default());
    let to_remote_time = |time_us: i64| time_us + time_us / 1000 + 7_000_000;
    for Record { time_us, event } in run.recording.records.clone() {
        match event {
            Event::FrameDelivered(_) => remote.push(to_remote_time(time_us), event),
            _ => local.push(time_us, event),
        }
    }
    for time_us in [0, 20_000_000] {
        let offset_us = time_us - to_remote_time(time_us);
        remote.push(to_remote_time(time_us), Event::ClockMeasured { offset_us, error_us: 500 });
    }
    let directory = tempfile::tempdir().unwrap();
    local.write(&directory.path().join("node0"), "run").unwrap();
    remote.write(&directory.path().join("node1"), "run").unwrap();

    let report = check(&Recording::read(directory.path()).unwrap(), &run.criteria);
    assert_eq!(report.metrics, Metrics { clock_error_ms: 1.0, ..run.assert_passes() });
}

#[test]
fn missing_truncated_and_newer_files_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let read_error = || Recording::read(directory.path()).unwrap_err().to_string();
    assert!(read_error().contains("contains no .tmrec file"));

    Fixture::new().recording.write(directory.path(), "run").unwrap();
    let path = directory.path().join("run.tmrec");
    let bytes = fs::read(&path).unwrap();
    for (contents, expected_text) in [
        (&bytes[..0], "header is missing"),
        (&bytes[..bytes.len() / 2], "truncated"),
        (&bytes[..bytes.len() - 1], "truncated"),
        (b"trackmesh-recording\n\x63\x00", "format_version=99"),
    ] {
        fs::write(&path, contents).unwrap();
        assert!(read_error().contains(expected_text), "{}", read_error());
    }
}

#[test]
fn compaction_keeps_every_record_and_detects_damage() {
    let mut run = Fixture::new();
    let frame = PublishedFrame {
        track: 0,
        frame: u32::MAX,
        timestamp_us: Some(u64::MAX),
        keyframe: true,
        payload_bytes: u32::MAX,
    };
    run.recording.push(i64::MIN, Event::FramePublished(frame));
    run.recording
        .push(i64::MAX, Event::FramePublished(PublishedFrame { timestamp_us: None, ..frame }));
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("run.tmrec");
    // Records of different streams with equal times have no defined order.
    let read_records = || {
        let mut records = Recording::read(&path).unwrap().records;
        records.sort_by_cached_key(|record| format!("{record:?}"));
        records
    };
    run.recording.write(directory.path(), "run").unwrap();
    let (expected_records, original_size) = (read_records(), fs::read(&path).unwrap().len());

    for _ in 0..2 {
        compact_files(directory.path()).unwrap();
        assert_eq!(read_records(), expected_records);
    }
    let mut bytes = fs::read(&path).unwrap();
    assert!(bytes.len() < original_size / 10, "size={} of {original_size}", bytes.len());

    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    assert!(Recording::read(&path).unwrap_err().to_string().contains("truncated"));
    let middle_index = bytes.len() / 2;
    bytes[middle_index] ^= 0xff;
    fs::write(&path, &bytes).unwrap();
    assert!(compact_files(&path).unwrap_err().to_string().contains("corrupt"));
    assert_eq!(fs::read(&path).unwrap(), bytes);
}

#[test]
fn compaction_keeps_the_order_of_simultaneous_deliveries() {
    let run = Fixture::new();
    let mut events = run.recording.records.into_iter().map(|record| record.event);
    let Some(Event::FrameDelivered(frame)) =
        events.find(|event| matches!(event, Event::FrameDelivered(_)))
    else {
        panic!("the fixture delivers no frame");
    };
    let mut recording = Recording::default();
    for sequence in [5, 3, 3, 4] {
        recording.push(0, Event::FrameDelivered(DeliveredFrame { sequence, ..frame.clone() }));
    }
    let directory = tempfile::tempdir().unwrap();
    recording.write(directory.path(), "run").unwrap();
    compact_files(directory.path()).unwrap();
    assert_eq!(Recording::read(directory.path()).unwrap(), recording);
}

#[test]
fn a_delayed_clock_exchange_is_replaced_by_a_more_accurate_neighbor() {
    let mut recording = Recording::default();
    for (time_us, offset_us, error_us) in
        [(0, 80_000, 90_000), (2_000_000, 0, 500), (4_000_000, -70_000, 90_000)]
    {
        recording.push(time_us, Event::ClockMeasured { offset_us, error_us });
    }
    let directory = tempfile::tempdir().unwrap();
    recording.write(directory.path(), "run").unwrap();

    let expected_records =
        [(0, 900), (2_000_000, 500), (4_000_000, 900)].map(|(time_us, error_us)| Record {
            time_us,
            event: Event::ClockMeasured { offset_us: 0, error_us },
        });
    assert_eq!(Recording::read(directory.path()).unwrap().records, expected_records);
}
