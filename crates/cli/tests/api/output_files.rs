//! A command replaces only an earlier output of its own kind.

use crate::fixture::Cluster;

#[tokio::test]
async fn a_secret_replaces_only_a_secret_of_its_kind() {
    let cluster = Cluster::start().await;
    let read_file = |name| std::fs::read(cluster.directory.path().join(name)).unwrap();
    std::fs::write(cluster.directory.path().join("show.toml"), "[hosts.aoi]\n").unwrap();
    let run_command = |line: &str| cluster.run_text(&Vec::from_iter(line.split(' ')));
    for name in ["first", "second"] {
        run_command(&format!(
            "session tokens create {name} --role=administrator --output-file=token"
        ));
        run_command("session invite host-00 --output-file=invitation");
    }
    for (command, name) in [
        ("invite host-00", "show.toml"),
        ("invite host-00", "token"),
        ("tokens create third", "show.toml"),
        ("tokens create third", "invitation"),
        ("tokens create third --token-file=token", "token"),
    ] {
        let (line, contents) = (format!("session {command} --output-file={name}"), read_file(name));
        let expected_error = format!("output_file={name:?} exists");
        cluster.assert_command_fails(&Vec::from_iter(line.split(' ')), &expected_error);
        assert_eq!(read_file(name), contents, "line={line}");
    }
    assert!(!run_command("session tokens").contains("third"));
}

#[test]
fn a_report_replaces_only_an_html_page() {
    let file = tempfile::NamedTempFile::new().unwrap();
    for (contents, is_refused) in [("version = 1\n", true), ("<!doctype html>", false), ("", false)]
    {
        std::fs::write(&file, contents).unwrap();
        let mut command = std::process::Command::new(crate::fixture::EXECUTABLE);
        command.args(["lab", "check", "missing.tmrec", "--html"]).arg(file.path());
        let errors = String::from_utf8(command.output().unwrap().stderr).unwrap();
        assert_eq!(errors.contains("is not an HTML page"), is_refused, "errors={errors}");
    }
}
