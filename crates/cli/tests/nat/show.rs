//! Three directors on the internet, and hosts that join from their homes with an invitation.

use std::collections::BTreeMap;
use std::fs::File;
use std::process::{Child, Command};

use serde_json::Value;
use tempfile::TempDir;
use trackmesh_client::{DirectorClient, HostClient};
use trackmesh_protocol::api::PlanView;
use trackmesh_protocol::keys::Secret;
use trackmesh_support::{load_or_create_secret, read_secret_file};

use crate::home::{DIRECTOR_IPS, Home, Nat, create_internet};
use crate::namespace::{enter_namespace, read_output, wait_until};

pub const CAMERA: &str = r#"tracks.camera = { kind = "video", bitrate = "1.5 Mbps" }"#;
pub const HOST_API_URL: &str = "http://127.0.0.1:7500";

pub struct Show {
    pub homes: BTreeMap<&'static str, Home>,
    processes: BTreeMap<&'static str, Child>,
    director_urls: String,
    directory: TempDir,
}

impl Show {
    /// Each machine has a name, a NAT and its table of the show file. No host is started yet.
    pub fn create(machines: &[(&'static str, Nat, &str)]) -> Self {
        create_internet();
        let (homes, processes, director_urls) = Default::default();
        let mut show = Self { homes, processes, director_urls, directory: TempDir::new().unwrap() };
        show.start_directors();
        let mut show_file = "format_version = 1\n".to_owned();
        for (&(name, nat, table), number) in machines.iter().zip(1..) {
            show.homes.insert(name, Home::create(name, number, nat));
            show_file += &format!("[hosts.{name}]\n{table}\n");
        }
        std::fs::write(show.directory.path().join("show.toml"), show_file).unwrap();
        show.run_crew_command("session create show");
        show.run_crew_command("manifest apply show.toml");
        for name in show.homes.keys() {
            show.run_crew_command(&format!("session invite {name} --output-file {name}.txt"));
        }
        load_or_create_secret(&show.directory.path().join("trackmesh-host.token")).unwrap();
        show
    }

    fn start_directors(&mut self) {
        let replicas = DIRECTOR_IPS.map(|ip| format!("{ip}:7400")).join(",");
        read_output(&mut self.build_command(&format!(
            "director init --token-file token --data-directory {} --replica {replicas}",
            DIRECTOR_IPS[0]
        )));
        self.director_urls = read_output(&mut self.build_command("director urls")).trim().into();
        for ip in DIRECTOR_IPS {
            self.spawn_node(ip, &format!("director --data-directory {ip} --listen {ip}:7400"));
        }
    }

    pub fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_trackmesh"));
        command.args(arguments.split_whitespace()).current_dir(&self.directory);
        command.env("TRACKMESH_GROUP_FILE", "group.toml");
        command
    }

    fn run_crew_command(&self, arguments: &str) {
        let connection = format!("--director {} --token-file token", self.director_urls);
        read_output(&mut self.build_command(&format!("{arguments} {connection} --timeout 60s")));
    }

    fn spawn_node(&mut self, name: &'static str, arguments: &str) {
        self.spawn_command(name, self.build_command(arguments));
    }

    fn spawn_command(&mut self, name: &'static str, mut command: Command) {
        let log = File::create(self.directory.path().join(format!("{name}.log"))).unwrap();
        let process = command.stderr(log).spawn().unwrap();
        self.processes.insert(name, process);
    }

    pub fn start_host(&mut self, name: &'static str, options: &str) {
        let _guard = enter_namespace(name);
        let files = format!("--invitation-file {name}.txt --key-file {name}.key");
        let host = self.build_command(&format!(
            "host {files} --api-token-file trackmesh-host.token {options}"
        ));
        // The host reads the counters of its namespace's interfaces from /sys.
        let mut command = Command::new("unshare");
        command.args(["--mount", "sh", "-c", r#"mount -t sysfs none /sys; exec "$0" "$@""#]);
        command.arg(host.get_program()).args(host.get_args()).current_dir(self.directory.path());
        command.envs(host.get_envs().filter_map(|(name, value)| Some((name, value?))));
        self.spawn_command(name, command);
    }

    /// Gives every host an uplink limit, so that it sends no probes.
    pub fn start_all_hosts(&mut self) {
        for name in Vec::from_iter(self.homes.keys().copied()) {
            self.start_host(name, "--uplink-limit 25Mbps");
        }
    }

    pub fn get_pid(&self, name: &str) -> u32 {
        self.processes[name].id()
    }

    pub fn kill_node(&mut self, name: &str) {
        let mut process = self.processes.remove(name).unwrap();
        process.kill().unwrap();
        process.wait().unwrap();
    }

    /// The client reaches the host of the namespace in which it is first used.
    pub fn create_host_client(&self) -> HostClient {
        HostClient::new(HOST_API_URL, self.read_host_token()).unwrap()
    }

    pub fn read_host_token(&self) -> Secret {
        read_secret_file(&self.directory.path().join("trackmesh-host.token")).unwrap()
    }

    /// Returns `Null` while the host is starting.
    pub async fn get_host_status(&self, name: &str) -> Value {
        let _guard = enter_namespace(name);
        self.create_host_client().get_status().await.unwrap_or_default()
    }

    pub async fn get_plan(&self) -> PlanView {
        let token = read_secret_file(&self.directory.path().join("token")).unwrap();
        let client = DirectorClient::new(self.director_urls.split(','), token).unwrap();
        client.get_plan("show").await.unwrap()
    }

    /// Waits until `name` reaches exactly `expected_peers`, which must be sorted.
    pub async fn wait_for_links(&self, name: &str, expected_peers: &[&str]) {
        wait_until(&format!("{name} reaches {expected_peers:?}"), async || {
            let status = self.get_host_status(name).await;
            let links = status["links"].as_array().into_iter().flatten();
            let reachable = links.filter(|link| link["reachable"] == true);
            let mut peers = Vec::from_iter(reachable.map(|link| link["peer"].as_str().unwrap()));
            peers.sort();
            peers == expected_peers
        })
        .await;
    }

    pub fn read_log(&self, name: &str) -> String {
        std::fs::read_to_string(self.directory.path().join(format!("{name}.log"))).unwrap()
    }
}

impl Drop for Show {
    fn drop(&mut self) {
        for name in Vec::from_iter(self.processes.keys().copied()) {
            self.kill_node(name);
            if std::thread::panicking() {
                eprintln!("log of {name}:\n{}", self.read_log(name));
            }
        }
    }
}
