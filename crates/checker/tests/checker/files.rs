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
