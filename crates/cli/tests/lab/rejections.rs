use super::*;

/// The director rejects an edit whose target is more than a day ahead.
const SCENARIO: &str = r#"
warm_up = "500ms"
duration = "2s"
replica_count = 1

[[sessions]]
generator = { host_count = 2, edit_interval = "0s", video = { bitrate = "300kbps" } }
edits = [{ at = "0s", track = "host-00/video-0", operation.type = "blank", offset_ms = 90000000 }]
"#;

/// Runs `SCENARIO`, which must fail, and returns the messages of its `recording` violations.
fn collect_errors(engine: &str, on_start: impl FnOnce(&Path)) -> Vec<String> {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    std::fs::write(directory.join("scenario.toml"), SCENARIO).unwrap();
    let process = Command::new(EXECUTABLE)
        .current_dir(directory)
        .args(["lab", "run", "scenario.toml", "--engine", engine, "--record", "run", "--json"])
        .stdout(std::process::Stdio::piped())
        .stderr(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    on_start(directory);
    let output = process.wait_with_output().unwrap();
    assert!(!output.status.success() && !output.stdout.is_empty(), "{output:?}");
    let report: Report = serde_json::from_slice(&output.stdout).unwrap();
    let errors = report.violations.into_iter().filter(|entry| entry.rule == Rule::Recording);
    errors.map(|violation| violation.message).collect()
}

#[test]
fn a_rejected_edit_fails_a_simulation() {
    let errors = collect_errors("sim", |_| {});
    assert!(matches!(&errors[..], [error] if error.contains("offset_us")), "errors={errors:?}");
}

/// No known input makes the planner produce an invalid plan, so the test writes the log line.
#[test]
fn a_rejected_edit_and_a_rejected_plan_each_fail_a_process_run() {
    use std::io::Write;
    use trackmesh_director_core::PLAN_REJECTION_MESSAGE;

    let errors = collect_errors("process", |directory| {
        let log_path = directory.join("run/nodes-1/director-0.log");
        wait_until("the replica has a log", || log_path.exists());
        let mut log = std::fs::File::options().append(true).open(log_path).unwrap();
        writeln!(log, "{PLAN_REJECTION_MESSAGE}").unwrap();
    });
    for expected in ["edit command=0 rejected", PLAN_REJECTION_MESSAGE] {
        assert!(errors.iter().any(|error| error.contains(expected)), "errors={errors:?}");
    }
}
