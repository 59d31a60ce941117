//! Runs the lab commands with real director and host processes.
#![cfg(target_os = "linux")]

mod distributed;
mod engine;
mod fleet;
mod launcher;
mod machine;
mod pictures;
mod rejections;

use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use trackmesh_checker::{Report, Rule};
use trackmesh_lab::cluster::Node;

const EXECUTABLE: &str = env!("CARGO_BIN_EXE_trackmesh");

/// Tracks light enough for a development build on 2 busy cores.
const LIGHT_SESSION: &str = r#"
[[sessions]]
[sessions.generator]
tracks_per_host = { video = 1, audio = 1 }
subscriptions_per_host = { video = 3, audio = 2 }
video = { bitrate = "300kbps" }
change_interval = "1s"
min_edit_lead_ms = -500
"#;

/// Runs the whitespace-separated `arguments` in `directory`, and returns the standard output.
fn run_command(directory: &Path, arguments: &str) -> String {
    let output = Command::new(EXECUTABLE)
        .current_dir(directory)
        .args(arguments.split_whitespace())
        .output()
        .unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    assert!(output.status.success(), "arguments={arguments:?}\n{stderr}\n{stdout}");
    stdout
}

fn start_command(directory: &Path, arguments: &[&str]) -> Node {
    let prefix = ["env", "--chdir", directory.to_str().unwrap(), EXECUTABLE];
    let argv = [&prefix, arguments].concat().into_iter().map(str::to_owned).collect();
    let mut node = Node::new(arguments[0], argv, directory);
    node.start_process().unwrap();
    node
}

fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(90);
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn assert_promises_exercised(report: &Report, rules: &[Rule]) {
    for rule in rules {
        let result = report.promises.iter().find(|result| result.promise == *rule).unwrap();
        assert!(result.check_count > 0 && result.violation_count == 0, "{result:?}");
    }
}
