//! The processes of a director group.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use trackmesh_client::DirectorClient;
use trackmesh_protocol::keys::Secret;

use super::{Launcher, Node, ReservedPort, reserve_port};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct DirectorNode {
    pub node: Node,
    pub port: ReservedPort,
    pub api_url: String,
    pub data_directory: PathBuf,
}

pub struct DirectorGroup {
    pub replicas: Vec<DirectorNode>,
    /// The administrator token.
    pub token: Secret,
    pub client: DirectorClient,
}

impl DirectorGroup {
    /// Creates a group, starts its replicas and waits until each serves requests. `advertise` maps
    /// a replica's index and listen address to the address at which the others reach it.
    pub async fn start(
        launcher: &Launcher,
        replica_count: usize,
        mut advertise: impl FnMut(usize, SocketAddr) -> anyhow::Result<SocketAddr>,
    ) -> anyhow::Result<Self> {
        let group_file = ("group-file", launcher.join_path("directors.group"));
        let token_path = launcher.join_path("administrator.token");
        let mut init_options = vec![group_file.clone(), ("token-file", token_path.clone())];
        let mut replicas = Vec::new();
        for index in 0..replica_count {
            let name = format!("director-{index}");
            let port = reserve_port()?;
            let advertised_address = advertise(index, port.address)?.to_string();
            let data_directory = launcher.join_path(&name);
            if index == 0 {
                init_options.push(("data-directory", data_directory.clone()));
            }
            init_options.push(("replica", advertised_address.clone()));
            let options = [
                group_file.clone(),
                ("data-directory", data_directory.clone()),
                ("listen", port.address.to_string()),
                ("advertise", advertised_address),
            ];
            replicas.push(DirectorNode {
                node: launcher.create_node(&name, &["director"], &options),
                api_url: format!("http://{}", port.address),
                port,
                data_directory: data_directory.into(),
            });
        }
        launcher
            .create_node("director-init", &["director", "init"], &init_options)
            .run_to_completion()?;
        let token = trackmesh_support::read_secret_file(token_path.as_ref())?;

        replicas.iter_mut().try_for_each(|replica| replica.node.start_process())?;
        let readiness = replicas.iter_mut().map(|replica| replica.wait_until_ready(&token));
        futures_util::future::try_join_all(readiness).await?;
        let urls = replicas.iter().map(|replica| &replica.api_url);
        let client = DirectorClient::new(urls, token.clone())?;
        Ok(Self { replicas, token, client })
    }

    /// Returns a URL that opens the crew console with the administrator token.
    pub fn format_console_url(&self) -> String {
        format!("{}/#token={}", self.replicas[0].api_url, self.token.0)
    }

    pub fn list_urls(&self) -> Vec<String> {
        self.replicas.iter().map(|replica| replica.api_url.clone()).collect()
    }
}

impl DirectorNode {
    async fn wait_until_ready(&mut self, token: &Secret) -> anyhow::Result<()> {
        let client =
            DirectorClient::new([&self.api_url], token.clone())?.with_timeout(PROBE_TIMEOUT);
        self.node.wait_until_ready(async || Ok(client.list_sessions().await.map(drop)?)).await
    }
}
