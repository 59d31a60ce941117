//! The machine of a group of one returns to a disk image, which has a token that was revoked later.

use std::process::Stdio;
use std::time::{Duration, Instant};

use tempfile::TempDir;
use tokio::process::{Child, Command};
use trackmesh_client::HostClient;
use trackmesh_lab::cluster::{ReservedPort, reserve_port};
use trackmesh_support::load_or_create_secret;

use crate::fixture::{EXECUTABLE, WAIT_TIMEOUT, assert_contains, wait_until};

struct Machine {
    directory: TempDir,
    /// The first is this machine's.
    replica_ports: [ReservedPort; 3],
}

impl Machine {
    /// Leaves the image in `image` and `image.toml`, and a backup of it.
    async fn create_image() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let replica_ports = [(); 3].map(|()| reserve_port().unwrap());
        let machine = Self { directory, replica_ports };
        let options = machine.format_group_options("image", "image", 1);
        machine.run_command(&format!("director init {options}")).await;
        let mut replica = machine.start_replica("image", "image", 0);
        machine.run_crew_command("session create show").await;
        std::fs::write(machine.directory.path().join("show.toml"), "[hosts.aoi]").unwrap();
        machine.run_crew_command("manifest apply show.toml").await;
        machine.run_crew_command("session invite aoi --output-file=aoi.trackmesh").await;
        let creation = "session tokens create mika --role=crew --output-file=mika.token";
        machine.run_crew_command(creation).await;
        machine.run_command("director backup --group-file=image.toml --backup-file=backup").await;
        replica.kill().await.unwrap();
        machine
    }

    /// Restores the backup on the first `replica_count` ports, and revokes the token there.
    async fn restore_group(&self, replica_count: usize) -> Vec<Child> {
        let options = self.format_group_options("restored", "0", replica_count);
        self.run_command(&format!("director restore --backup-file=backup {options}")).await;
        let start_replica =
            |index: usize| self.start_replica("restored", &index.to_string(), index);
        let replicas = (0..replica_count).map(start_replica).collect();
        let options = "--group-file=restored.toml --token-file=admin.token --yes";
        self.run_command(&format!("director confirm-restore {options}")).await;
        self.run_crew_command("session tokens revoke mika").await;
        replicas
    }

    fn format_group_options(&self, group: &str, directory: &str, replica_count: usize) -> String {
        let ports = self.replica_ports[..replica_count].iter();
        let replicas = Vec::from_iter(ports.map(|port| port.address.to_string())).join(",");
        format!(
            "--group-file={group}.toml --token-file=admin.token --data-directory={directory} --replica={replicas}"
        )
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).current_dir(&self.directory).kill_on_drop(true);
        command.env("TRACKMESH_DIRECTOR", format!("http://{}", self.replica_ports[0].address));
        command.env("TRACKMESH_SESSION", "show");
        command
    }

    /// Repeats the command, which fails while a replica starts.
    async fn run_command(&self, arguments: &str) {
        let mut command = self.build_command(arguments);
        wait_until(async || command.output().await.unwrap().status.success()).await;
    }

    async fn run_crew_command(&self, arguments: &str) {
        let options = format!("--token-file=admin.token --timeout={}s", WAIT_TIMEOUT.as_secs());
        let output = self.build_command(&format!("{arguments} {options}")).output().await.unwrap();
        assert!(output.status.success(), "arguments={arguments:?}: {output:?}");
    }

    fn start_replica(&self, group: &str, directory: &str, index: usize) -> Child {
        let address = self.replica_ports[index].address;
        let arguments = format!(
            "director --log-filter=error --group-file={group}.toml --data-directory={directory} --listen={address}"
        );
        self.build_command(&arguments).stderr(Stdio::piped()).spawn().unwrap()
    }
}

#[tokio::test]
async fn one_replica_of_the_restored_group_stops_the_image_at_each_start() {
    let machine = Machine::create_image().await;
    let mut replicas = machine.restore_group(3).await;
    // A replica that the group has not reached yet would not know that the group has formed.
    let options = format!("--director=http://{}", machine.replica_ports[1].address);
    machine.run_crew_command(&format!("manifest show {options}")).await;
    for index in [0, 2] {
        replicas[index].kill().await.unwrap();
    }
    for _ in 0..2 {
        let exit = machine.start_replica("image", "image", 0).wait_with_output();
        let output = tokio::time::timeout(WAIT_TIMEOUT, exit).await.unwrap().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert_contains(&error, "a restore has replaced this group of one");
    }
}

#[tokio::test]
async fn a_host_of_a_restored_group_of_one_suspends_the_tokens_of_the_image() {
    let machine = Machine::create_image().await;
    let mut replicas = machine.restore_group(1).await;
    let (api_port, path) = (reserve_port().unwrap(), machine.directory.path());
    let token = load_or_create_secret(&path.join("host.token")).unwrap();
    let mut command = machine.build_command(&format!(
        "host --invitation-file=aoi.trackmesh --key-file=aoi.key --api-token-file=host.token --uplink-limit=25Mbps --listen=127.0.0.1:0 --api-listen={}",
        api_port.address
    ));
    let _process = command.env_remove("TRACKMESH_DIRECTOR").stderr(Stdio::null()).spawn().unwrap();
    let host = HostClient::new(&format!("http://{}", api_port.address), token).unwrap();
    std::fs::write(path.join("show.toml"), "[hosts.ren]").unwrap();
    machine.run_crew_command("manifest apply show.toml").await;
    let has_later_host = async || host.get_manifest().await.is_ok_and(|it| it.hosts.len() == 2);
    wait_until(has_later_host).await;
    replicas[0].kill().await.unwrap();

    let _image = machine.start_replica("image", "image", 0);
    let mut command = machine.build_command("manifest show --token-file=mika.token");
    wait_until(async || {
        let output = command.output().await.unwrap();
        String::from_utf8_lossy(&output.stderr).contains("tokens and invitations are suspended")
    })
    .await;
    assert!(has_later_host().await);
}

/// A group of one listens for 1.5 s before it starts, and a host then has 2 s to reveal a rollback.
#[tokio::test]
async fn a_group_that_starts_accepts_no_token_before_a_host_could_connect() {
    let machine = Machine::create_image().await;
    let started_at = Instant::now();
    let _image = machine.start_replica("image", "image", 0);
    machine.run_command("manifest show --token-file=mika.token").await;
    assert!(started_at.elapsed() >= Duration::from_millis(3400), "{:?}", started_at.elapsed());
}

#[tokio::test]
async fn a_replica_whose_group_file_has_a_replaced_token_does_not_accept_it() {
    let machine = Machine::create_image().await;
    let mut replicas = machine.restore_group(3).await;
    let path = machine.directory.path();
    let [current_hash, replaced_hash] = ["admin.token", "replaced.token"].map(|name| {
        let hash = load_or_create_secret(&path.join(name)).unwrap().compute_hash();
        String::from_iter(hash.0.map(|byte| format!("{byte:02x}")))
    });
    let group = std::fs::read_to_string(path.join("restored.toml")).unwrap();
    std::fs::write(path.join("outdated.toml"), group.replace(&current_hash, &replaced_hash))
        .unwrap();
    replicas[0].kill().await.unwrap();
    replicas[0] = machine.start_replica("outdated", "0", 0);
    let mut command = machine.build_command("manifest show --token-file=replaced.token");
    wait_until(async || {
        let output = command.output().await.unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8_lossy(&output.stderr).contains("administrator_token_sha256")
    })
    .await;
    let options = format!("--director=http://{}", machine.replica_ports[1].address);
    machine.run_crew_command(&format!("manifest show {options}")).await;
}
