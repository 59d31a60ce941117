//! The processes of a director group.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use trackmesh_client::DirectorClient;
use trackmesh_protocol::keys::Secret;
use trackmesh_support::DirectorUrls;

use super::{Launcher, Node, ReservedPort, reserve_port};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct DirectorNode {
    pub node: Node,
    pub port: ReservedPort,
    pub api_url: String,
    pub data_directory: PathBuf,
}

pub struct DirectorGroup {
    /// Empty if the group runs elsewhere.
    pub replicas: Vec<DirectorNode>,
    /// The address of each replica.
    pub addresses: Vec<SocketAddr>,
    /// The key pin of a group that needs TLS.
    pin: Option<String>,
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
        let addresses = replicas.iter().map(|replica| replica.port.address).collect();
        Ok(Self { replicas, addresses, pin: None, token, client })
    }

    /// Describes a group that runs elsewhere.
    pub fn connect(urls: &[String], token: Secret) -> anyhow::Result<Self> {
        let DirectorUrls { urls: parsed_urls, pin } = DirectorUrls::parse_list(urls)?;
        let mut addresses = Vec::new();
        for url in parsed_urls {
            let address = url.socket_addrs(|| None).ok().and_then(|list| list.into_iter().next());
            addresses.push(address.with_context(|| format!("cannot resolve director_url={url}"))?);
        }
        let (client, pin) =
            (DirectorClient::new(urls, token.clone())?, pin.map(|pin| pin.to_string()));
        Ok(Self { replicas: Vec::new(), addresses, pin, token, client })
    }

    /// Returns the URL of a replica, or of a proxy to one, at `address`.
    pub fn format_url(&self, address: SocketAddr) -> String {
        match &self.pin {
            Some(pin) => format!("https://{address}#{pin}"),
            None => format!("http://{address}"),
        }
    }

    /// Returns a URL that opens the crew console with the administrator token.
    pub fn format_console_url(&self) -> String {
        format!("{}/#token={}", self.replicas[0].api_url, self.token.0)
    }

    pub fn list_urls(&self) -> Vec<String> {
        self.addresses.iter().map(|address| self.format_url(*address)).collect()
    }
}

impl DirectorNode {
    async fn wait_until_ready(&mut self, token: &Secret) -> anyhow::Result<()> {
        let client =
            DirectorClient::new([&self.api_url], token.clone())?.with_timeout(PROBE_TIMEOUT);
        self.node.wait_until_ready(async || Ok(client.list_sessions().await.map(drop)?)).await
    }
}
