//! A local cluster, and untyped clients, so that the tests also fix the JSON names.

use std::process::{Command, Output};
use std::time::Duration;

use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tempfile::TempDir;
use trackmesh_client::HostClient;
use trackmesh_lab::cluster::{ClusterDescription, IdleCluster, IdleClusterOptions};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_trackmesh");
pub const EXAMPLE_SHOW: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/show.toml");
/// Reached only by a failing test.
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Cluster {
    pub description: ClusterDescription,
    _processes: IdleCluster,
    pub directory: TempDir,
}

impl Cluster {
    /// Starts the session `show` with three hosts, and applies the example show file.
    pub async fn start() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options = IdleClusterOptions {
            executable: EXECUTABLE.into(),
            directory: directory.path().into(),
            session: "show".into(),
            director_count: 1,
            host_count: 3,
            uplink_limit_bps: 25_000_000,
        };
        let processes = IdleCluster::start(options).await.unwrap();
        let cluster =
            Self { description: processes.describe_nodes(), _processes: processes, directory };
        cluster.run_json(&["manifest", "apply", EXAMPLE_SHOW]);
        cluster
    }

    /// A `path` without a leading slash is relative to the session.
    pub fn build_request(&self, method: Method, path: &str, token: &str) -> RequestBuilder {
        let prefix = if path.starts_with('/') { "" } else { "/v1/sessions/show/" };
        let url = format!("{}{prefix}{path}", self.description.directors[0].api_url);
        trackmesh_support::tls::create_http_client_builder(None)
            .build()
            .unwrap()
            .request(method, url)
            .bearer_auth(token)
    }

    pub async fn get_json(&self, path: &str) -> Value {
        let (status, body) =
            send_request(self.build_request(Method::GET, path, &self.description.token.0)).await;
        assert_eq!(status, 200, "path={path} body={body}");
        body
    }

    pub async fn post_body(&self, path: &str, body: impl ToString) -> (u16, Value) {
        send_request(
            self.build_request(Method::POST, path, &self.description.token.0)
                .body(body.to_string()),
        )
        .await
    }

    /// Returns everything that a crew request can change.
    pub async fn read_saved_state(&self) -> Vec<Value> {
        let paths = ["manifest", "history", "edits", "/v1/sessions", "/v1/tokens"];
        let mut replies =
            futures_util::future::join_all(paths.map(|path| self.get_json(path))).await;
        // Plans and joins also change the revision and the health.
        for session in replies[3]["sessions"].as_array_mut().unwrap() {
            session["revision"].take();
            session["health"].take();
        }
        replies
    }

    pub fn get_pinned_url(&self) -> String {
        let argv = &self.description.directors[0].argv;
        let group_file = argv.iter().skip_while(|word| *word != "--group-file").nth(1).unwrap();
        self.run_text(&["director", "urls", "--group-file", group_file]).trim().to_owned()
    }

    pub fn connect_to_host(&self, index: usize) -> HostClient {
        let host = &self.description.hosts[index];
        HostClient::new(&host.api_url, host.token.clone()).unwrap()
    }

    pub fn build_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command
            .args(arguments)
            .current_dir(&self.directory)
            .env("XDG_DATA_HOME", self.directory.path().join("user-data"))
            .env("TRACKMESH_CLUSTER", "cluster.json");
        command
    }

    /// Returns the standard output of a command that must succeed.
    pub fn run_text(&self, arguments: &[&str]) -> String {
        let output = self.build_command(arguments).output().unwrap();
        assert!(output.status.success(), "arguments={arguments:?} output={output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    pub fn run_json(&self, arguments: &[&str]) -> Value {
        serde_json::from_str(&self.run_text(&[arguments, &["--json"]].concat())).unwrap()
    }

    pub fn assert_command_fails(&self, arguments: &[&str], expected_message: &str) {
        let Output { status, stderr, .. } = self.build_command(arguments).output().unwrap();
        assert_contains(&String::from_utf8(stderr).unwrap(), expected_message);
        assert_eq!(status.code(), Some(1), "arguments={arguments:?}");
    }
}

/// Returns the status and the body, and checks that an error other than a verdict is a problem.
pub async fn send_request(request: RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    let (status, headers) = (response.status().as_u16(), response.headers().clone());
    let text = response.text().await.unwrap();
    let body = serde_json::from_str(&text).unwrap_or(json!(text));
    if status >= 400 && body["verdict"].is_null() {
        assert_eq!(headers["content-type"], "application/problem+json", "body={body}");
        assert_eq!(body["status"], status);
        assert!(body["type"].is_string() && body["title"].is_string(), "body={body}");
    }
    (status, body)
}

#[track_caller]
pub fn assert_contains(text: &str, expected: &str) {
    assert!(text.contains(expected), "expected={expected:?} is not in text={text:?}");
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(WAIT_TIMEOUT, poll).await.expect("the condition holds before the timeout");
}
