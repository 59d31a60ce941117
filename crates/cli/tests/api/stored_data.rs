//! Every release opens the data directories of earlier ones. Never regenerate a released fixture.
//!
//! An archive holds a one-replica group with test keys, and in `expected.json` the replies that
//! its release gave. Later archives add a `backup` of that state, and keyed requests with their
//! results in `retries.json`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;

use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use trackmesh_director::DirectorState;
use trackmesh_director::backup::read_backup_file;
use trackmesh_lab::cluster::reserve_port;
use trackmesh_protocol::codec::encode_stored;

use crate::fixture::{EXECUTABLE, send_request, wait_until};

/// Both the snapshot and the log contain changes, joins, plans, edits and tokens.
#[tokio::test]
async fn a_data_directory_of_release_0_1_opens_whole_and_accepts_changes() {
    check_archive("director-0.1").await;
}

/// The log has refused commands that later rules accept, such as a `mute` after 512 edits, and
/// accepted ones that they refuse, such as the reuse of a refused key and invisible names.
#[tokio::test]
async fn a_log_of_release_0_1_3_replays_by_the_rules_of_that_release() {
    check_archive("director-0.1.3-refusals").await;
}

/// Release 0.1.3 wrote the archive. See [`check_oversized_archive`].
#[tokio::test]
async fn oversized_commands_of_rules_version_1_keep_their_results() {
    check_oversized_archive("director-rules-1-oversized").await;
}

#[tokio::test]
async fn oversized_commands_of_rules_version_2_keep_their_results() {
    check_oversized_archive("director-rules-2-oversized").await;
}

/// The snapshot has the session `earlier`, and the log the session `show`. Both had running hosts,
/// a restore that lost changes and edits, refusals, and publishers that restarted, were replaced or
/// were removed. Release 0.2.0 replayed the same directory into `backup`.
#[tokio::test]
async fn a_log_of_release_0_2_0_replays_to_the_state_that_release_had() {
    check_replayed_state("director-0.2.0").await;
}

/// The snapshot has the session `earlier`, and the log the session `show`. In both, two publishers
/// were replaced, and their old and new processes then joined again with final timestamps. The log
/// also has the joins that follow a restore. Release 0.2.1 replayed the same directory into `backup`.
#[tokio::test]
async fn a_log_of_release_0_2_1_replays_to_the_state_that_release_had() {
    check_replayed_state("director-0.2.1").await;
}

#[tokio::test]
async fn a_restore_keeps_the_revocations_of_a_data_directory_that_was_moved_away() {
    check_restored_revocations(|archive| archive.0.path().join("old"), "").await;
}

#[tokio::test]
async fn a_restore_keeps_the_revocations_of_the_latest_backup_file() {
    let other_machine = tempfile::tempdir().unwrap();
    check_restored_revocations(|_| other_machine.path().into(), " --latest-backup-file=latest")
        .await;
}

#[tokio::test]
async fn a_new_replica_repeats_the_revocations_that_only_its_machine_holds() {
    check_repeated_revocations(false).await;
}

#[tokio::test]
async fn a_new_replica_that_restarts_before_its_group_forms_still_repeats_the_revocations() {
    check_repeated_revocations(true).await;
}

async fn check_repeated_revocations(has_early_restart: bool) {
    let (archive, other_machine) =
        (Archive::extract("director-0.2.0").await, tempfile::tempdir().unwrap());
    let director = archive.start_director("group.toml", "data").await;
    let revocation = director.build_request(Method::DELETE, "/v1/tokens/show-crew");
    assert_eq!(send_request(revocation).await.0, 204);
    director.stop().await;
    std::fs::rename(archive.0.path().join("data"), other_machine.path().join("old")).unwrap();
    let ports = [(); 2].map(|()| reserve_port().unwrap());
    let addresses = ports.each_ref().map(|port| port.address);
    archive
        .run_command(&format!(
            "restore --backup-file=backup --group-file=new.toml --token-file=admin.token \
             --data-directory=data --replica={},{}",
            addresses[0], addresses[1]
        ))
        .await;
    let machines = [(addresses[0], archive.0.path()), (addresses[1], other_machine.path())];
    let start_replica = |(address, machine): (SocketAddr, &std::path::Path)| {
        let mut command =
            archive.build_command(&format!("--group-file=new.toml --listen={address}"));
        let process = command.arg("--data-directory").arg(machine.join("data")).spawn().unwrap();
        Director { process, address, token: archive.read_file("admin.token").trim().to_owned() }
    };
    if has_early_restart {
        let director = start_replica(machines[1]);
        wait_until(async || director.build_request(Method::GET, "/healthz").send().await.is_ok())
            .await;
        director.stop().await;
    }
    let [director, _other_director] = machines.map(start_replica);
    wait_until(async || {
        let Ok(reply) = director.build_request(Method::GET, "/v1/tokens").send().await else {
            return false;
        };
        let text = reply.text().await.unwrap();
        text.contains("earlier-crew") && !text.contains("show-crew")
    })
    .await;
    let pending_file = other_machine.path().join("data/revocation-search.pending");
    wait_until(async || !pending_file.exists()).await;
}

/// Release 0.1.3 wrote `backup`, and then revoked one of its two tokens.
#[tokio::test]
async fn a_restore_keeps_the_revocations_of_a_data_directory_of_release_0_1_3() {
    let archive = Archive::extract("director-0.1.3-revocation").await;
    // It has other tokens and a session of the same name.
    let other_group = Archive::extract("director-0.1").await;
    std::fs::rename(other_group.0.path().join("data"), archive.0.path().join("other")).unwrap();
    for (directory, token_count) in [("data", 1), ("other", 2)] {
        let director = archive.start_restored_director("backup", "new").await;
        assert_eq!(director.count_tokens().await, token_count, "directory={directory}");
        director.stop().await;
        for name in [directory, "new"] {
            std::fs::remove_dir_all(archive.0.path().join(name)).unwrap();
        }
        std::fs::remove_file(archive.0.path().join("new.toml")).unwrap();
    }
}

#[tokio::test]
async fn a_new_replica_logs_the_revocations_of_an_earlier_restore_of_the_same_backup() {
    let archive = Archive::extract("director-0.2.0").await;
    std::fs::remove_dir_all(archive.0.path().join("data")).unwrap();
    let director = archive.start_restored_director("backup", "data").await;
    let revocation = director.build_request(Method::DELETE, "/v1/tokens/show-crew");
    assert_eq!(send_request(revocation).await.0, 204);
    director.stop().await;
    check_logged_revocation(&archive, "show-crew").await;
}

#[tokio::test]
async fn a_new_replica_logs_the_revocations_of_a_release_that_recorded_none() {
    check_logged_revocation(&Archive::extract("director-0.1.3-revocation").await, "revoked").await;
}

/// Restores `backup` while only the second replica's machine has `data`, which lacks `token_name`.
async fn check_logged_revocation(archive: &Archive, token_name: &str) {
    let other_machine = tempfile::tempdir().unwrap();
    std::fs::rename(archive.0.path().join("data"), other_machine.path().join("old")).unwrap();
    let ports = [(); 2].map(|()| reserve_port().unwrap());
    let [first, second] = ports.each_ref().map(|port| port.address);
    archive
        .run_command(&format!(
            "restore --backup-file=backup --group-file=new.toml --token-file=admin.token \
             --data-directory=data --replica={first},{second}"
        ))
        .await;
    let machines = [(first, archive.0.path()), (second, other_machine.path())];
    let [director, _other_director] = machines.map(|(address, machine)| {
        let mut command =
            archive.build_command(&format!("--group-file=new.toml --listen={address}"));
        command.stderr(std::fs::File::create(machine.join("log")).unwrap());
        let process = command.arg("--data-directory").arg(machine.join("data")).spawn().unwrap();
        Director { process, address, token: archive.read_file("admin.token").trim().to_owned() }
    });
    let expected = format!("unless it was a drill, revoke token={token_name:?}\n");
    let log_file = other_machine.path().join("log");
    wait_until(async || std::fs::read_to_string(&log_file).unwrap().contains(&expected)).await;
    assert_eq!(director.count_tokens().await, 2, "a possible drill has revoked a token");
}

#[tokio::test]
async fn a_backup_replaces_only_a_backup_or_an_empty_file() {
    let archive = Archive::extract("director-0.2.0").await;
    let read_bytes = |name| std::fs::read(archive.0.path().join(name)).unwrap();
    let (backup, path) = (read_bytes("backup"), archive.0.path().join("output"));
    let arguments = "backup --group-file=group.toml --data-directory=data --backup-file=output";
    for contents in [
        read_bytes("group.toml"),
        read_bytes("admin.token"),
        read_bytes("data/log.redb"),
        b"trackmesh director backup --backup-file=output\n".to_vec(),
        [&[0; 4096][..], b"disk image"].concat(),
    ] {
        std::fs::write(&path, &contents).unwrap();
        let output = archive.build_command(arguments).output().await.unwrap();
        let errors = String::from_utf8(output.stderr).unwrap();
        assert!(errors.contains("is not a director backup"), "errors={errors}");
        assert!(!output.status.success() && read_bytes("output") == contents);
    }
    let corrupt_header = [b"T", &backup[1..]].concat();
    for contents in [&backup[..], &backup[..100], &backup[..9], &corrupt_header, &[0; 4096], &[]] {
        std::fs::write(&path, contents).unwrap();
        archive.run_command(arguments).await;
        assert!(archive.read_backup("output") == archive.read_backup("backup"));
    }
}

#[tokio::test]
async fn a_restore_takes_no_credentials_from_the_restore_of_an_older_backup() {
    let archive = Archive::extract("director-0.2.0").await;
    let director = archive.start_director("group.toml", "data").await;
    let revocation = director.build_request(Method::DELETE, "/v1/tokens/show-crew");
    assert_eq!(send_request(revocation).await.0, 204);
    director.stop().await;
    archive
        .run_command("backup --group-file=group.toml --data-directory=data --backup-file=newer")
        .await;
    std::fs::remove_dir_all(archive.0.path().join("data")).unwrap();
    // The second restore of `newer` descends from the first, which has revoked the last token.
    for (name, backup, token_count) in [("a", "backup", 2), ("b", "newer", 1), ("c", "newer", 0)] {
        let director = archive.start_restored_director(backup, name).await;
        assert_eq!(director.count_tokens().await, token_count, "name={name}");
        if name == "b" {
            send_request(director.build_request(Method::DELETE, "/v1/tokens/earlier-crew")).await;
        }
        director.stop().await;
    }
}

/// Revokes a token in a restore of `backup`, then restores a newer backup of the original group.
/// Returns the output of that command.
async fn restore_beside_a_later_group(archive: &Archive) -> String {
    let director = archive.start_director("group.toml", "data").await;
    let revocation = director.build_request(Method::DELETE, "/v1/tokens/show-crew");
    assert_eq!(send_request(revocation).await.0, 204);
    director.stop().await;
    archive
        .run_command("backup --group-file=group.toml --data-directory=data --backup-file=newer")
        .await;
    let director = archive.start_restored_director("backup", "second").await;
    let revocation = director.build_request(Method::DELETE, "/v1/tokens/earlier-crew");
    assert_eq!(send_request(revocation).await.0, 204);
    director.stop().await;
    let arguments = "restore --backup-file=newer --group-file=third.toml --token-file=admin.token \
        --data-directory=third --replica=127.0.0.1:7400";
    let mut command = archive.build_command(arguments);
    let output = command.stdout(std::process::Stdio::piped()).output().await.unwrap();
    assert!(output.status.success(), "output={output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn a_restore_keeps_the_revocations_of_an_earlier_restore_of_an_older_backup() {
    let archive = Archive::extract("director-0.2.0").await;
    let output = restore_beside_a_later_group(&archive).await;
    assert!(output.contains("second may be a drill"), "output={output}");
    assert_eq!(output.matches("may be a drill").count(), 1, "output={output}");
    assert!(output.contains(r#"Revoked token="earlier-crew""#), "output={output}");
    let director = archive.start_director("third.toml", "third").await;
    assert_eq!(director.count_tokens().await, 0, "a revoked token is valid again");
}

#[tokio::test]
async fn the_restore_of_an_older_backup_does_not_hide_the_original_data_directory() {
    let archive = Archive::extract("director-0.2.0").await;
    let director = archive.start_director("group.toml", "data").await;
    let creation =
        director.build_request(Method::POST, "/v1/sessions").json(&json!({"name": "new"}));
    assert_eq!(send_request(creation).await.0, 201);
    let token = json!({"name": "new-crew", "role": "crew", "session": "new"});
    assert_eq!(
        send_request(director.build_request(Method::POST, "/v1/tokens").json(&token)).await.0,
        201
    );
    director.stop().await;
    archive
        .run_command("backup --group-file=group.toml --data-directory=data --backup-file=newer")
        .await;
    for (backup, token_count) in [("backup", 2), ("newer", 3)] {
        let director = archive.start_restored_director(backup, &format!("{backup}-data")).await;
        assert_eq!(director.count_tokens().await, token_count, "backup={backup}");
        director.stop().await;
    }
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_data_directory_on_a_read_only_file_system_gives_a_backup() {
    let archive = Archive::extract("director-0.2.0").await;
    let script = r#"mount --bind -o ro data data && ! touch data/file && exec "$0" director backup \
        --group-file=group.toml --data-directory=data --backup-file=offline"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script, EXECUTABLE]);
    let output = command.current_dir(&archive.0).output().await.unwrap();
    assert!(output.status.success(), "output={output:?}");
    assert!(archive.read_backup("offline") == archive.read_backup("backup"));
}

/// In a user namespace without a mapping, no process may read a directory with mode 0300, so its
/// sync fails after the group file has appeared in it.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn a_restore_that_cannot_sync_its_group_file_can_be_repeated() {
    use std::os::unix::fs::PermissionsExt;

    let archive = Archive::extract("director-0.2.0").await;
    let directory = archive.0.path().join("etc");
    let set_mode = |mode| std::fs::set_permissions(&directory, PermissionsExt::from_mode(mode));
    std::fs::create_dir(&directory).and_then(|()| set_mode(0o300)).unwrap();
    let arguments = "restore --backup-file=backup --group-file=etc/new.toml --token-file=admin.token \
        --data-directory=new --replica=127.0.0.1:7400";
    let mut command = Command::new("unshare");
    command.args(["--user", EXECUTABLE, "director"]).args(arguments.split(' '));
    let output = command.current_dir(&archive.0).output().await.unwrap();
    set_mode(0o700).unwrap();
    let errors = String::from_utf8(output.stderr).unwrap();
    assert!(errors.contains("cannot write group_file"), "errors={errors}");
    archive.run_command(arguments).await;
}

/// Revokes a token and ends a session after the backup, moves the data directory, and restores.
async fn check_restored_revocations(get_old_parent: impl Fn(&Archive) -> PathBuf, options: &str) {
    let archive = Archive::extract("director-0.2.0").await;
    let director = archive.start_director("group.toml", "data").await;
    for path in ["/v1/tokens/show-crew", "/v1/sessions/earlier"] {
        assert_eq!(send_request(director.build_request(Method::DELETE, path)).await.0, 204);
    }
    director.stop().await;
    archive
        .run_command("backup --group-file=group.toml --data-directory=data --backup-file=latest")
        .await;
    std::fs::create_dir_all(get_old_parent(&archive)).unwrap();
    std::fs::rename(archive.0.path().join("data"), get_old_parent(&archive).join("data")).unwrap();
    archive
        .run_command(&format!(
            "restore --backup-file=backup --group-file=new.toml --token-file=admin.token \
             --data-directory=data --replica=127.0.0.1:7400{options}"
        ))
        .await;
    let director = archive.start_director("new.toml", "data").await;
    let read_route = async |path| send_request(director.build_request(Method::GET, path)).await;
    let tokens = read_route("/v1/tokens").await.1;
    assert_eq!(tokens["tokens"], json!([]), "the restore has undone a revocation");
    assert_eq!(read_route("/v1/sessions/earlier/manifest").await.0, 200);
}

async fn check_replayed_state(name: &str) {
    let archive = Archive::extract(name).await;
    archive
        .run_command("backup --group-file=group.toml --data-directory=data --backup-file=offline")
        .await;
    let [expected_state, state] = ["backup", "offline"].map(|name| archive.read_backup(name));
    assert!(state == expected_state, "an entry of archive={name} was applied differently");
    let expected = archive.read_expected_replies();
    assert_eq!(expected.len(), 7);
    let director = archive.start_director("group.toml", "data").await;
    director.check_retries(&archive).await;
    director.check_replies(expected).await;
}

async fn check_archive(name: &str) {
    let archive = Archive::extract(name).await;
    let expected = archive.read_expected_replies();
    assert_eq!(expected.len(), 5);
    let director = archive.start_director("group.toml", "data").await;
    director.check_replies(expected).await;
}

/// The snapshot has the session `earlier`, and the log the session `show`. Both received the same
/// commands: valid and invalid ones, names of up to 300 KB, other spellings of sessions and
/// tokens, 20,001 operations, and a cost above the limit.
async fn check_oversized_archive(name: &str) {
    let archive = Archive::extract(name).await;
    archive
        .run_command("backup --group-file=group.toml --data-directory=data --backup-file=offline")
        .await;
    let mut expected = archive.read_expected_replies();
    assert_eq!(expected.len(), 8);
    let director = archive.start_director("group.toml", "data").await;
    director.check_retries(&archive).await;
    director.check_replies(expected.clone()).await;

    // A restore advances versions and revisions, and appends an entry to the history.
    expected.remove("/v1/sessions");
    expected.values_mut().for_each(|body| _ = body.as_object_mut().unwrap().remove("version"));
    for session in ["earlier", "show"] {
        let (path, body) =
            expected.remove_entry(&format!("/v1/sessions/{session}/history")).unwrap();
        let limit = body["changes"].as_array().unwrap().len();
        expected.insert(format!("{path}?after_version=0&limit={limit}"), body);
    }
    for backup in ["backup", "offline"] {
        let director = archive.start_restored_director(backup, &format!("{backup}-data")).await;
        director.check_replies(expected.clone()).await;
    }
}

struct Archive(TempDir);

impl Archive {
    async fn extract(name: &str) -> Self {
        let archive = &format!("{}/tests/fixtures/{name}.tar.gz", env!("CARGO_MANIFEST_DIR"));
        let directory = tempfile::tempdir().unwrap();
        let status = Command::new("tar").args(["-xzf", archive]).current_dir(&directory).status();
        assert!(status.await.unwrap().success());
        Self(directory)
    }

    fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.0.path().join(name)).unwrap()
    }

    /// Returns its encoding by this release, in which later fields have their defaults.
    fn read_backup(&self, name: &str) -> Vec<u8> {
        encode_stored(&read_backup_file::<DirectorState>(&self.0.path().join(name)).unwrap())
    }

    fn read_expected_replies(&self) -> BTreeMap<String, Value> {
        serde_json::from_str(&self.read_file("expected.json")).unwrap()
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.arg("director").args(arguments.split(' ')).current_dir(&self.0).kill_on_drop(true);
        command
    }

    async fn run_command(&self, arguments: &str) {
        let output = self.build_command(arguments).output().await.unwrap();
        assert!(output.status.success(), "arguments={arguments:?} output={output:?}");
    }

    async fn start_restored_director(&self, backup: &str, data_directory: &str) -> Director {
        let group_file = format!("{data_directory}.toml");
        self.run_command(&format!(
            "restore --backup-file={backup} --group-file={group_file} --token-file=admin.token \
             --data-directory={data_directory} --replica=127.0.0.1:7400"
        ))
        .await;
        self.start_director(&group_file, data_directory).await
    }

    async fn start_director(&self, group_file: &str, data_directory: &str) -> Director {
        let port = reserve_port().unwrap();
        let address = port.address;
        let arguments = format!(
            "--group-file={group_file} --data-directory={data_directory} \
             --advertise=127.0.0.1:7400 --listen={address}"
        );
        let director = Director {
            process: self.build_command(&arguments).spawn().unwrap(),
            address,
            token: self.read_file("admin.token").trim().to_owned(),
        };
        // From release 0.2.0 on, a group of one notices that the archive holds a copy.
        let mut trust_disk =
            self.build_command(&format!("trust-disk --group-file={group_file} {address}"));
        wait_until(async || {
            trust_disk.output().await.unwrap();
            let reply = director.build_request(Method::GET, "/readyz").send().await;
            reply.is_ok_and(|reply| reply.status() == 200)
        })
        .await;
        director
    }
}

struct Director {
    process: Child,
    address: SocketAddr,
    token: String,
}

impl Director {
    async fn count_tokens(&self) -> usize {
        let (_, reply) = send_request(self.build_request(Method::GET, "/v1/tokens")).await;
        reply["tokens"].as_array().unwrap().len()
    }

    async fn stop(mut self) {
        self.process.kill().await.unwrap();
    }

    fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        let client = trackmesh_support::tls::create_http_client_builder(None).build().unwrap();
        client.request(method, format!("http://{}{path}", self.address)).bearer_auth(&self.token)
    }

    async fn check_retries(&self, archive: &Archive) {
        let retries: Vec<Value> = serde_json::from_str(&archive.read_file("retries.json")).unwrap();
        assert!(retries.len() >= 30);
        for retry in retries {
            let [method, path, key] =
                ["method", "path", "key"].map(|name| retry[name].as_str().unwrap());
            let mut request =
                self.build_request(method.parse().unwrap(), path).header("idempotency-key", key);
            if !retry["body"].is_null() {
                request = request.json(&retry["body"]);
            }
            let (status, reply) = send_request(request).await;
            assert_eq!(status, retry["status"], "key={key} reply={reply}");
            for (field, value) in retry["reply"].as_object().unwrap() {
                assert_eq!(&reply[field], value, "key={key}");
            }
        }
    }

    /// Also checks that the director then accepts a change.
    async fn check_replies(self, expected: BTreeMap<String, Value>) {
        for (path, body) in expected {
            let (status, mut reply) = send_request(self.build_request(Method::GET, &path)).await;
            remove_later_fields(&mut reply, &body);
            assert_eq!((status, reply), (200, body), "path={path}");
        }
        let change = json!({"operations": [{"op": "add_host", "host": "new"}]});
        let request = self.build_request(Method::POST, "/v1/sessions/show/changes").json(&change);
        assert_eq!(send_request(request).await.0, 200);
    }
}

/// Removes the fields that the release of `expected` did not have. Scenes are keyed by name, so
/// an additional one is a difference.
fn remove_later_fields(reply: &mut Value, expected: &Value) {
    match (reply, expected) {
        (Value::Object(fields), Value::Object(expected)) => fields.retain(|name, value| {
            if name != "scenes"
                && let Some(expected) = expected.get(name)
            {
                remove_later_fields(value, expected);
            }
            expected.contains_key(name)
        }),
        (Value::Array(elements), Value::Array(expected)) => {
            elements
                .iter_mut()
                .zip(expected)
                .for_each(|(value, expected)| remove_later_fields(value, expected));
        }
        _ => {}
    }
}
