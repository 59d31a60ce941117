//! A local cluster with one session and no tracks.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::Context;
use trackmesh_protocol::api::InvitationRequest;
use trackmesh_protocol::manifest::HostRole;
use trackmesh_protocol::operation::Operation;

use super::*;

pub struct IdleClusterOptions {
    pub executable: PathBuf,
    pub directory: PathBuf,
    pub session: String,
    pub director_count: usize,
    pub host_count: usize,
    pub uplink_limit_bps: u64,
}

/// Dropping the cluster removes `cluster.json` and kills the processes that it started.
pub struct IdleCluster {
    pub description_path: PathBuf,
    hosts: Vec<HostNode>,
    pub directors: DirectorGroup,
    session: String,
    _directory_lock: File,
}

impl IdleCluster {
    /// Writes `cluster.json` once all hosts have joined.
    pub async fn start(options: IdleClusterOptions) -> anyhow::Result<Self> {
        trackmesh_protocol::validation::validate_name("session", &options.session)?;
        let _directory_lock = lock_directory(&options.directory)?;
        let description_path = options.directory.join("cluster.json");
        remove_description(&description_path);
        let launcher = Launcher::create(&options.executable, &options.directory)?;
        let directors =
            DirectorGroup::start(&launcher, options.director_count, |_, address| Ok(address))
                .await?;
        let hosts = start_hosts(&launcher, &directors, &options).await?;
        let session = options.session;
        let cluster = Self { description_path, hosts, directors, session, _directory_lock };
        let description = serde_json::to_string_pretty(&cluster.describe_nodes())? + "\n";
        trackmesh_support::write_secret_file(&cluster.description_path, &description)?;
        Ok(cluster)
    }

    /// Omits the nodes whose exit [`Self::reap_exited_nodes`] has reported.
    pub fn describe_nodes(&self) -> ClusterDescription {
        let directors = self.directors.replicas.iter().filter_map(|replica| {
            Some(DirectorDescription {
                api_url: replica.api_url.clone(),
                pid: replica.node.pid()?,
                data_directory: replica.data_directory.clone(),
                argv: replica.node.argv.clone(),
                log_file: replica.node.log_path.clone(),
            })
        });
        let hosts = self.hosts.iter().filter_map(|host| {
            Some(HostDescription {
                name: host.node.name.clone(),
                api_url: host.api_url.clone(),
                token: host.token.clone(),
                pid: host.node.pid()?,
                argv: host.node.argv.clone(),
                log_file: host.node.log_path.clone(),
            })
        });
        ClusterDescription {
            session: self.session.clone(),
            token: self.directors.token.clone(),
            directors: directors.collect(),
            hosts: hosts.collect(),
        }
    }

    /// Logs each node that has exited, and does not restart it.
    pub fn reap_exited_nodes(&mut self) {
        let replicas = self.directors.replicas.iter_mut().map(|replica| &mut replica.node);
        for node in replicas.chain(self.hosts.iter_mut().map(|host| &mut host.node)) {
            if let Some(status) = node.poll_exit() {
                tracing::warn!(node = node.name, %status, log_file = ?node.log_path, "node exited");
            }
        }
    }
}

impl Drop for IdleCluster {
    fn drop(&mut self) {
        remove_description(&self.description_path);
    }
}

fn remove_description(path: &Path) {
    if let Err(error) = std::fs::remove_file(path)
        && error.kind() != std::io::ErrorKind::NotFound
    {
        tracing::warn!(?path, %error, "cannot remove the cluster description");
    }
}

fn lock_directory(directory: &Path) -> anyhow::Result<File> {
    let file = std::fs::create_dir_all(directory)
        .and_then(|()| File::create(directory.join("cluster.lock")))
        .with_context(|| format!("cannot write to directory={directory:?}"))?;
    file.try_lock().with_context(|| format!("another cluster is using directory={directory:?}"))?;
    Ok(file)
}

async fn start_hosts(
    launcher: &Launcher,
    directors: &DirectorGroup,
    options: &IdleClusterOptions,
) -> anyhow::Result<Vec<HostNode>> {
    let names: Vec<_> = (0..options.host_count).map(|index| format!("host-{index:02}")).collect();
    let add_host = |host| Operation::AddHost { host, role: HostRole::Performer, private: false };
    let operations: Vec<_> = names.iter().cloned().map(add_host).collect();
    directors.client.create_session(&options.session).await?;
    directors.client.submit_change(&options.session, &operations.into()).await?;

    let mut hosts = Vec::new();
    let mut director_urls = directors.list_urls();
    for name in names {
        let request = InvitationRequest { host: name.clone(), expires_in_seconds: None };
        let response = directors.client.create_invitation(&options.session, &request).await?;
        let media_port = reserve_port()?;
        let settings = HostSettings {
            node_name: name,
            invitation: response.invitation,
            advertised_address: media_port.address,
            media_port,
            director_urls: director_urls.clone(),
            uplink_limit_bps: Some(options.uplink_limit_bps),
            trace: false,
            uses_codec_model: false,
        };
        director_urls.rotate_left(1);
        let mut host = HostNode::create(launcher, settings)?;
        host.node.start_process()?;
        hosts.push(host);
    }
    futures_util::future::try_join_all(hosts.iter_mut().map(HostNode::wait_until_joined)).await?;
    Ok(hosts)
}
