//! A host follows the group to new addresses, and never returns to an earlier group.

use std::process::Stdio;

use futures_util::{StreamExt, stream};
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};
use trackmesh_client::{DirectorClient, HostClient};
use trackmesh_director::group::GroupFile;
use trackmesh_lab::cluster::{ReservedPort, reserve_port};
use trackmesh_protocol::api::InvitationRequest;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::operation::Operation;
use trackmesh_support::load_or_create_secret;

use crate::fixture::{EXECUTABLE, WAIT_TIMEOUT, wait_until};

/// Both replicas of one site.
struct Site([Child; 2]);

impl Site {
    async fn kill(&mut self) {
        for replica in &mut self.0 {
            replica.kill().await.unwrap();
        }
    }
}

/// A group that began at the site 0, whose invitation for the host `aoi` names only that one.
struct Deployment {
    directory: TempDir,
    replica_ports: [[ReservedPort; 2]; 2],
    api_port: ReservedPort,
    invitation: String,
}

impl Deployment {
    async fn create_group() -> (Self, Site) {
        let mut deployment = Self {
            directory: tempfile::tempdir().unwrap(),
            replica_ports: [[(); 2]; 2].map(|site| site.map(|()| reserve_port().unwrap())),
            api_port: reserve_port().unwrap(),
            invitation: String::new(),
        };
        let init = format!("init {}", deployment.format_group_options(0));
        deployment.run_operator_command(&init).await;
        let replica = deployment.start_site(0);
        let client = deployment.connect_to_replica(0);
        client.create_session("show").await.unwrap();
        deployment.add_host(0, "aoi").await;
        let request = InvitationRequest { host: "aoi".into(), expires_in_seconds: None };
        deployment.invitation =
            client.create_invitation("show", &request).await.unwrap().invitation.0;
        (deployment, replica)
    }

    fn build_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(EXECUTABLE);
        command.args(arguments.split(' ')).current_dir(&self.directory).kill_on_drop(true);
        command
    }

    /// Repeats the command, which fails while a replica starts.
    async fn run_operator_command(&self, arguments: &str) {
        let mut command =
            self.build_command(&format!("director {arguments} --group-file=group.toml"));
        wait_until(async || command.output().await.unwrap().status.success()).await;
    }

    fn format_group_options(&self, site: usize) -> String {
        let [first, second] = self.replica_ports[site].each_ref().map(|port| port.address);
        format!("--token-file=admin.token --data-directory={site}-0 --replica={first},{second}")
    }

    fn start_site(&self, site: usize) -> Site {
        Site([0, 1].map(|index| {
            let address = self.replica_ports[site][index].address;
            let arguments = format!(
                "director --log-filter=error --group-file=group.toml --data-directory={site}-{index} --listen={address}"
            );
            self.build_command(&arguments).stderr(Stdio::piped()).spawn().unwrap()
        }))
    }

    fn connect_to_replica(&self, index: usize) -> DirectorClient {
        let token = load_or_create_secret(&self.directory.path().join("admin.token")).unwrap();
        let url = format!("http://{}", self.replica_ports[index][0].address);
        DirectorClient::new([url], token).unwrap().with_timeout(WAIT_TIMEOUT)
    }

    async fn add_host(&self, index: usize, host: &str) -> u64 {
        let addition =
            Operation::AddHost { host: host.into(), role: HostRole::Performer, private: false };
        let client = self.connect_to_replica(index);
        client.submit_change("show", &vec![addition].into()).await.unwrap().version
    }

    fn start_host(&self) -> (Child, HostClient) {
        let token_file = self.directory.path().join("trackmesh-host.token");
        let (token, address) = (load_or_create_secret(&token_file).unwrap(), self.api_port.address);
        let mut command = self.build_command(&format!(
            "host --uplink-limit=25Mbps --listen=127.0.0.1:0 --key-file=aoi.key --api-listen={address}"
        ));
        command.env("TRACKMESH_INVITATION", &self.invitation).stderr(Stdio::null());
        (command.spawn().unwrap(), HostClient::new(&format!("http://{address}"), token).unwrap())
    }

    /// Waits until the host has stored the address of the first replica of the site `index`.
    async fn wait_until_listed(&self, index: usize) {
        let (path, port) =
            (self.directory.path().join("aoi.key.replicas"), &self.replica_ports[index][0]);
        let address = format!("{}#", port.address);
        wait_until(async || {
            std::fs::read_to_string(&path).is_ok_and(|text| text.contains(&address))
        })
        .await;
    }

    /// Replaces the replicas of the site 0 by those of the site 1.
    async fn move_group(&self, mut first_site: Site) -> Site {
        let second_site = self.start_site(1);
        for index in [0, 1] {
            let [old, new] = self.replica_ports.each_ref().map(|site| site[index].address);
            self.run_operator_command(&format!("add-replica {new}")).await;
            self.wait_until_listed(1).await;
            self.run_operator_command(&format!("add-replica {new} --replace={old}")).await;
        }
        first_site.kill().await;
        second_site
    }
}

async fn wait_for_version(host: &HostClient, version: u64) {
    wait_until(async || host.get_manifest().await.is_ok_and(|view| view.version == version)).await;
}

#[tokio::test]
async fn a_host_finds_the_replicas_that_replaced_those_of_its_invitation() {
    let (deployment, replica) = Deployment::create_group().await;
    let (mut process, host) = deployment.start_host();
    let _replica = deployment.move_group(replica).await;
    wait_for_version(&host, deployment.add_host(1, "ren").await).await;
    process.kill().await.unwrap();
    let (_process, host) = deployment.start_host();
    wait_for_version(&host, deployment.add_host(1, "mio").await).await;
}

#[tokio::test]
async fn the_metrics_reveal_that_the_last_host_has_failed() {
    let (deployment, _site) = Deployment::create_group().await;
    let (mut process, _) = deployment.start_host();
    let client = trackmesh_support::tls::create_http_client_builder(None).build().unwrap();
    let has_gauges = async |connection_count: usize, expected: [&str; 2]| {
        let mut text = String::new();
        for port in &deployment.replica_ports[0] {
            let reply = client.get(format!("http://{}/metrics", port.address)).send().await;
            text += &reply.unwrap().text().await.unwrap();
        }
        let count_gauges = |gauge: &str| text.matches(&format!("_director_{gauge}\n")).count();
        count_gauges("host_connections 0") == 2 - connection_count
            && count_gauges("host_connections 1") == connection_count
            && expected.iter().all(|gauge| count_gauges(gauge) == 2)
    };
    wait_until(async || has_gauges(1, ["hosts_up 1", "hosts_down 0"]).await).await;
    process.kill().await.unwrap();
    wait_until(async || has_gauges(0, ["hosts_up 0", "hosts_down 1"]).await).await;
}

#[tokio::test]
async fn a_host_stops_an_image_from_before_the_move_and_keeps_its_manifest() {
    let (deployment, mut replica) = Deployment::create_group().await;
    replica.kill().await;
    let paths = ["0-0/log.redb", "0-0/snapshot.redb", "0-1/log.redb", "0-1/snapshot.redb"]
        .map(|name| deployment.directory.path().join(name));
    let image = paths.each_ref().map(|path| std::fs::read(path).unwrap());
    let (_process, host) = deployment.start_host();
    let mut replica = deployment.move_group(deployment.start_site(0)).await;
    let version = deployment.add_host(1, "ren").await;
    wait_for_version(&host, version).await;
    replica.kill().await;

    paths.iter().zip(image).for_each(|(path, contents)| std::fs::write(path, contents).unwrap());
    let mut image_replica = deployment.start_site(0);
    let errors = image_replica.0.iter_mut().map(|replica| {
        let lines = BufReader::new(replica.stderr.take().unwrap()).lines();
        Box::pin(stream::unfold(lines, async |mut lines| {
            Some((lines.next_line().await.ok()??, lines))
        }))
    });
    let mut errors = stream::select_all(errors);
    let mut wait_for_error = async |expected: &str| {
        let read_lines = async { while !errors.next().await.unwrap().contains(expected) {} };
        tokio::time::timeout(WAIT_TIMEOUT, read_lines).await.expect(expected);
    };
    wait_for_error("a host has joined later voters").await;
    let _replica = deployment.start_site(1);
    wait_for_error("has diverged").await;
    assert_eq!(host.get_manifest().await.unwrap().version, version);
}

#[tokio::test]
async fn a_host_of_a_restored_group_does_not_return_to_the_old_one() {
    let (mut deployment, mut old_replica) = Deployment::create_group().await;
    deployment.run_operator_command("backup --backup-file=backup").await;
    old_replica.kill().await;
    let [group_file, old_file] =
        ["group.toml", "old.toml"].map(|name| deployment.directory.path().join(name));
    std::fs::rename(&group_file, &old_file).unwrap();
    let restore = format!("restore --backup-file=backup {}", deployment.format_group_options(1));
    deployment.run_operator_command(&restore).await;
    let mut replica = deployment.start_site(1);
    deployment.run_operator_command("confirm-restore --token-file=admin.token --yes").await;
    let mut invitation: Invitation = deployment.invitation.parse().unwrap();
    invitation
        .director_urls
        .extend(GroupFile::read_file(&group_file).unwrap().list_director_urls().unwrap());
    deployment.invitation = invitation.to_string();
    let (_process, host) = deployment.start_host();
    let version = deployment.add_host(1, "ren").await;
    wait_for_version(&host, version).await;
    deployment.wait_until_listed(1).await;
    replica.kill().await;

    std::fs::rename(old_file, group_file).unwrap();
    let _old_replica = deployment.start_site(0);
    let old_version = deployment.connect_to_replica(0).get_manifest("show").await.unwrap().version;
    // The host tries each of its replicas at least once in 3 s.
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    assert_eq!((old_version, host.get_manifest().await.unwrap().version), (1, version));
}
