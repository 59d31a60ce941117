//! The structured log.

use std::process::Command;

use serde_json::Value;

use crate::fixture::assert_contains;

#[test]
fn fatal_error_is_a_json_line_with_any_log_filter() {
    let output = Command::new(env!("CARGO_BIN_EXE_trackmesh"))
        .args("host --invitation invalid --log-format json --log-filter off".split(' '))
        .output()
        .unwrap();
    let line: Value = serde_json::from_slice(&output.stderr).unwrap();
    assert_eq!((output.status.code(), line["level"].as_str()), (Some(1), Some("ERROR")));
    assert_contains(line["fields"]["message"].as_str().unwrap(), "invalid invitation");
}
