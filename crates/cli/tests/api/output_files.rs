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

#[tokio::test]
async fn a_replaced_secret_is_kept_in_a_backup_file() {
    let cluster = Cluster::start().await;
    let read_file = |name: &str| std::fs::read(cluster.directory.path().join(name)).unwrap();
    for (name, commands) in [
        ("invitation", ["invite host-00", "invite host-01", "invite host-00"]),
        ("token", ["tokens create first", "tokens create second", "tokens create third"]),
    ] {
        let results = commands.map(|command| {
            let line = format!("session {command} --output-file={name}");
            (cluster.run_text(&Vec::from_iter(line.split(' '))), read_file(name))
        });
        for number in 1..=2 {
            let backup_name = format!("{name}.~{number}~");
            assert_eq!(read_file(&backup_name), results[number - 1].1);
            assert!(results[number].0.contains(&backup_name), "output={}", results[number].0);
        }
        assert!(!cluster.directory.path().join(format!("{name}.~3~")).exists());
    }
}

#[tokio::test]
async fn no_secret_is_issued_for_an_output_file_that_is_refused() {
    let cluster = Cluster::start().await;
    let read_file = |name| std::fs::read(cluster.directory.path().join(name)).unwrap();
    cluster.run_text(&["relay", "create", "first", "--output-file=credential"]);
    cluster.run_text(&["session", "invite", "host-00", "--output-file=invitation"]);
    let contents = ["credential", "invitation"].map(read_file);
    for (command, name) in [
        ("relay create second", "credential"),
        ("relay create second", "invitation"),
        ("session invite host-00", "credential"),
        ("relay create second", "."),
        ("session tokens create second", "invitation/token"),
    ] {
        let line = format!("{command} --output-file={name}");
        let expected_error = format!("output_file={name:?}");
        cluster.assert_command_fails(&Vec::from_iter(line.split(' ')), &expected_error);
    }
    assert_eq!(["credential", "invitation"].map(read_file), contents);
    assert!(!cluster.run_text(&["relay", "list"]).contains("second"));
    assert!(!cluster.run_text(&["session", "tokens"]).contains("second"));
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

/// The limit on the size of a file stands in for a full disk.
#[cfg(unix)]
#[tokio::test]
async fn no_secret_is_issued_if_its_file_can_be_created_but_not_written() {
    let cluster = Cluster::start().await;
    let script =
        r#"trap '' XFSZ; ulimit -f 0; exec "$0" session tokens create mika --output-file=token"#;
    let output =
        (std::process::Command::new("sh").args(["-c", script, crate::fixture::EXECUTABLE]))
            .current_dir(&cluster.directory)
            .env("TRACKMESH_CLUSTER", "cluster.json")
            .output()
            .unwrap();
    assert_eq!(output.status.code(), Some(1), "output={output:?}");
    assert!(!cluster.run_text(&["session", "tokens"]).contains("mika"));
}
