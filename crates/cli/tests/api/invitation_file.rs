//! `trackmesh FILE`, its file association, and the keys in the user's data directory.

use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use serde_json::json;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::time::timeout;
use trackmesh_client::HostClient;
use trackmesh_lab::cluster::{ReservedPort, reserve_port};
use trackmesh_protocol::keys::Secret;
use trackmesh_support::tls::create_http_client_builder;
use url::Url;

use crate::fixture::{Cluster, EXECUTABLE, WAIT_TIMEOUT, assert_contains, wait_until};

struct User {
    cluster: Cluster,
    api_port: ReservedPort,
}

impl User {
    async fn invite() -> Self {
        let user = Self { cluster: Cluster::start().await, api_port: reserve_port().unwrap() };
        let operations = ["葵", "luna"].map(|host| json!({"op": "add_host", "host": host}));
        assert_eq!(
            user.cluster.post_body("changes", json!({"operations": operations})).await.0,
            200
        );
        for host in ["葵", "luna"] {
            let invitation = user.cluster.run_text(&["session", "invite", host]);
            fs::write(user.join_path(&format!("{host} 1.trackmesh")), invitation).unwrap();
        }
        let browser = user.join_path("browser.sh");
        fs::write(&browser, "echo \"$1\" >> \"$0.log\"\n").unwrap();
        user
    }

    fn join_path(&self, name: &str) -> PathBuf {
        self.cluster.directory.path().join(name)
    }

    /// Runs `trackmesh WORDS FILE` in `directory`, with the invitation of `host`.
    fn build_command(
        &self,
        words: &[&str],
        host: &str,
        directory: &str,
    ) -> tokio::process::Command {
        fs::create_dir_all(self.join_path(directory)).unwrap();
        let mut command = self.cluster.build_command(words);
        command.arg(self.join_path(&format!("{host} 1.trackmesh")));
        command.args(["--uplink-limit=25Mbps", "--listen=127.0.0.1:0"]);
        command.arg(format!("--api-listen={}", self.api_port.address));
        command.env("BROWSER", format!("sh {}", self.join_path("browser.sh").display()));
        command.current_dir(self.join_path(directory)).stdin(Stdio::null());
        let mut command = tokio::process::Command::from(command);
        command.kill_on_drop(true);
        command
    }

    fn build_host_command(&self, directory: &str) -> tokio::process::Command {
        self.build_command(&["host", "--invitation-file"], "葵", directory)
    }

    async fn wait_until_joined(&self) {
        let url = format!("http://{}", self.api_port.address);
        let client = HostClient::new(&url, Secret("unused".into())).unwrap();
        wait_until(async || client.is_ready().await).await;
    }

    async fn join_and_stop(&self, command: &mut tokio::process::Command) {
        let mut process = command.spawn().unwrap();
        self.wait_until_joined().await;
        process.kill().await.unwrap();
    }

    /// Returns the browser's argument at its start number `count`.
    async fn wait_for_browser(&self, count: usize) -> String {
        let read_log = || fs::read_to_string(self.join_path("browser.sh.log")).unwrap_or_default();
        wait_until(async || read_log().lines().count() == count).await;
        read_log().lines().last().unwrap().into()
    }
}

async fn read_failure(command: &mut tokio::process::Command) -> String {
    let output = timeout(WAIT_TIMEOUT, command.output()).await.unwrap().unwrap();
    assert_eq!(output.status.code(), Some(1), "output={output:?}");
    String::from_utf8(output.stderr).unwrap()
}

fn read_mode(path: &Path) -> u32 {
    path.metadata().unwrap().permissions().mode() & 0o777
}

#[tokio::test]
async fn an_invitation_file_joins_and_opens_the_page_each_time() {
    let user = User::invite().await;
    let log = File::create(user.join_path("host.log")).unwrap();
    let mut host = user.build_command(&[], "葵", "downloads").stderr(log).spawn().unwrap();
    user.wait_until_joined().await;
    let argument = user.wait_for_browser(1).await;
    let redirect_file = Url::parse(&argument).unwrap().to_file_path().unwrap();
    let html = fs::read_to_string(&redirect_file).unwrap();
    let (_, token) =
        html.split_once(&format!("url=http://{}/#token=", user.api_port.address)).unwrap();
    let (token, _) = token.split_once('"').unwrap();
    let request = (create_http_client_builder(None).build().unwrap())
        .get(format!("http://{}/v1/status", user.api_port.address));
    assert_eq!(request.bearer_auth(token).send().await.unwrap().status(), 200);

    let status = timeout(WAIT_TIMEOUT, user.build_command(&[], "葵", "desktop").status()).await;
    assert!(status.unwrap().unwrap().success());
    assert_eq!(user.wait_for_browser(2).await, argument);
    let error = read_failure(&mut user.build_command(&[], "luna", "desktop")).await;
    assert_contains(&error, "close its window first");
    assert!(host.try_wait().unwrap().is_none());

    let data_directory = user.join_path("user-data/trackmesh");
    let secret_files = [
        redirect_file.with_extension(""),
        redirect_file,
        data_directory.join("trackmesh-host.token"),
    ];
    assert_eq!(read_mode(&data_directory), 0o700);
    assert_eq!(secret_files.map(|path| read_mode(&path)), [0o600; 3]);
    assert_eq!(user.join_path("downloads").read_dir().unwrap().count(), 0);
    assert!(!fs::read_to_string(user.join_path("host.log")).unwrap().contains(token));
}

#[tokio::test]
async fn a_host_rejoins_from_any_directory_even_one_with_an_unrelated_key() {
    let user = User::invite().await;
    user.join_and_stop(&mut user.build_host_command("first")).await;
    assert!(user.join_path("first/trackmesh-host.token").exists());
    let mut command = user.build_host_command("second");
    fs::write(user.join_path("second/trackmesh-host.key"), "1".repeat(64)).unwrap();
    user.join_and_stop(&mut command).await;
}

#[tokio::test]
async fn the_key_of_an_earlier_release_works_after_a_rejection_and_then_in_any_directory() {
    let user = User::invite().await;
    user.join_and_stop(user.build_host_command("old").arg("--key-file=trackmesh-host.key")).await;
    let error = read_failure(&mut user.build_host_command("new")).await;
    assert_contains(&error, "already used with another host key than key_file=");
    assert_contains(&error, "Ask the crew for a new invitation");

    for directory in ["old", "new"] {
        user.join_and_stop(&mut user.build_host_command(directory)).await;
    }
}

/// As for a service without a home directory.
#[tokio::test]
async fn without_a_data_directory_the_key_is_in_the_working_directory() {
    let user = User::invite().await;
    let regular_file = user.join_path("browser.sh");
    user.join_and_stop(user.build_host_command("state").env("XDG_DATA_HOME", regular_file)).await;
    assert_eq!(read_mode(&user.join_path("state/trackmesh-host.key")), 0o600);
}

#[tokio::test]
async fn an_error_stays_in_a_terminal_until_enter() {
    let mut command = tokio::process::Command::new("script");
    command.args(["-qec", &format!("'{EXECUTABLE}' missing.trackmesh"), "/dev/null"]);
    let mut process =
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true).spawn().unwrap();
    let mut lines = BufReader::new(process.stdout.take().unwrap()).lines();
    for expected in ["cannot read \"missing.trackmesh\"", "Press Enter to close."] {
        let line = timeout(WAIT_TIMEOUT, lines.next_line()).await.unwrap();
        assert_contains(&line.unwrap().unwrap(), expected);
    }
    assert!(process.try_wait().unwrap().is_none());
    process.stdin.as_mut().unwrap().write_all(b"\n").await.unwrap();
    assert_eq!(timeout(WAIT_TIMEOUT, process.wait()).await.unwrap().unwrap().code(), Some(1));
}

#[test]
fn a_registration_associates_the_extension_until_it_is_removed() {
    let directory = tempfile::tempdir().unwrap();
    let executable = directory.path().join("配信 $1");
    fs::copy(EXECUTABLE, &executable).unwrap();
    fs::write(directory.path().join("aoi.trackmesh"), "text").unwrap();
    let run_program = |program: &Path, arguments: &[&str]| {
        let mut command = Command::new(program);
        command.args(arguments).current_dir(&directory).env("LC_ALL", "C");
        command.env("XDG_DATA_HOME", directory.path()).env("XDG_CONFIG_HOME", directory.path());
        let output = command.output().unwrap();
        assert!(output.status.success(), "output={output:?}");
        String::from_utf8_lossy(&output.stdout).into_owned()
    };
    let mime_type = "application/x-trackmesh-invitation";
    let query_association = || {
        let file =
            run_program("gio".as_ref(), &["info", "-a", "standard::content-type", "aoi.trackmesh"]);
        let applications = run_program("gio".as_ref(), &["mime", mime_type]);
        [file.contains(mime_type), applications.contains("trackmesh.desktop")]
    };
    run_program(&executable, &["register"]);
    assert_eq!(query_association(), [true; 2]);
    run_program(&executable, &["register", "--remove"]);
    assert_eq!(query_association(), [false; 2]);
}
