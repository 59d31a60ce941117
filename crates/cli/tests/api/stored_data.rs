//! Every release opens the data directories of earlier ones. Never regenerate a released fixture.
//!
//! An archive holds a one-replica group with test keys, and in `expected.json` the replies that
//! its release gave. Later archives add a `backup` of that state, and keyed requests with their
//! results in `retries.json`.

use std::collections::BTreeMap;
use std::net::SocketAddr;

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

/// The snapshot has the sessions `earlier` and `show` before a restore. The log has the joins that
/// follow it, a spare, a detected rollback, a stop confirmation, a session that ended twice under a
/// running host, and removals of edited tracks. Release 0.2.2 replayed the directory into `backup`.
#[tokio::test]
async fn a_log_of_release_0_2_2_replays_to_the_state_that_release_had() {
    check_replayed_state("director-0.2.2").await;
}

/// The snapshot has the session `earlier`, and the log a restore and the session `show`. Both had
/// running hosts, edits and clears, breaks, talkback, a take, a recording, a publisher that restarted,
/// and a track and a host that were removed while hidden. Release 0.3.0 replayed it into `backup`.
#[tokio::test]
async fn a_log_of_release_0_3_0_replays_to_the_state_that_release_had() {
    check_replayed_state("director-0.3.0").await;
}

#[tokio::test]
async fn a_restore_keeps_the_revocations_of_the_latest_backup_file() {
    let archive = Archive::extract("director-0.2.0").await;
    let director = archive.start_director("group.toml", "data").await;
    for path in ["/v1/tokens/show-crew", "/v1/sessions/earlier"] {
        assert_eq!(send_request(director.build_request(Method::DELETE, path)).await.0, 204);
    }
    director.stop().await;
    archive
        .run_command("backup --group-file=group.toml --data-directory=data --backup-file=latest")
        .await;
    let director =
        archive.start_restored_director("backup --latest-backup-file=latest", "new").await;
    assert_eq!(director.count_tokens().await, 0, "the restore has undone a revocation");
    let manifest = director.build_request(Method::GET, "/v1/sessions/earlier/manifest");
    assert_eq!(send_request(manifest).await.0, 200);
}

#[tokio::test]
async fn a_restored_token_works_only_once_an_administrator_has_confirmed_it() {
    let archive = Archive::extract("director-0.1.3-revocation").await;
    let director = archive.start_director("group.toml", "data").await;
    let creation = director.build_request(Method::POST, "/v1/tokens");
    let (_, reply) =
        send_request(creation.json(&json!({"name": "intern", "role": "administrator"}))).await;
    director.stop().await;
    archive
        .run_command("backup --group-file=group.toml --data-directory=data --backup-file=newer")
        .await;
    let mut director = archive.start_restored_director("newer", "new").await;
    director.token = reply["token"].as_str().unwrap().into();
    for (method, path) in [(Method::GET, "/v1/sessions"), (Method::POST, "/v1/restore/confirm")] {
        let (status, reply) = send_request(director.build_request(method, path)).await;
        assert_eq!((status, &reply["code"]), (403, &json!("restore_unconfirmed")), "path={path}");
    }
    let send_unknown_heartbeat = async |director: &mut Director| {
        let token = std::mem::replace(&mut director.token, "unknown".into());
        let request = director.build_request(Method::POST, "/v1/relay-heartbeats");
        director.token = token;
        send_request(request).await.0
    };
    assert_eq!(send_unknown_heartbeat(&mut director).await, 403);

    let group =
        archive.read_file("new.toml").replace("127.0.0.1:7400", &director.address.to_string());
    std::fs::write(archive.0.path().join("operator.toml"), group).unwrap();
    let arguments = "confirm-restore --group-file=operator.toml --token-file=admin.token";
    let output = archive.build_command(arguments).output().await.unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stdout).contains("intern"));
    assert_eq!(send_request(director.build_request(Method::GET, "/v1/sessions")).await.0, 403);
    archive.run_command(&format!("{arguments} --yes")).await;
    assert_eq!(send_request(director.build_request(Method::GET, "/v1/sessions")).await.0, 200);
    assert_eq!(send_unknown_heartbeat(&mut director).await, 401);
}

#[tokio::test]
async fn a_replica_compacts_a_log_of_an_earlier_release() {
    let archive = Archive::extract("director-0.2.2").await;
    let read_snapshot = || std::fs::read(archive.0.path().join("data/snapshot.redb")).unwrap();
    // The host joined the session after the stored snapshot.
    let has_late_host = || read_snapshot().windows(11).any(|bytes| bytes == b"sora/camera");
    assert!(!has_late_host());
    let director = archive.start_director("group.toml", "data").await;
    wait_until(async || has_late_host()).await;
    director.stop().await;
    let director = archive.start_director("group.toml", "data").await;
    director.check_replies(archive.read_expected_replies()).await;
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
    director.check_replies(expected.clone()).await;
    check_restored_backups(&archive, expected).await;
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
    let expected = archive.read_expected_replies();
    assert_eq!(expected.len(), 8);
    let director = archive.start_director("group.toml", "data").await;
    director.check_retries(&archive).await;
    director.check_replies(expected.clone()).await;
    check_restored_backups(&archive, expected).await;
}

async fn check_restored_backups(archive: &Archive, mut expected: BTreeMap<String, Value>) {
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
        wait_until(async || {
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
                // A later release may append advice to a refusal.
                let [actual, expected] = [&reply[field], value].map(|value| {
                    let parts = value.as_str().and_then(|text| text.split_once("; clear them"));
                    parts.map_or_else(|| value.clone(), |(text, _)| text.into())
                });
                assert_eq!(actual, expected, "key={key}");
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
