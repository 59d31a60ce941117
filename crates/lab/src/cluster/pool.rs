//! The process of one pool machine.

use std::net::SocketAddr;

use trackmesh_support::write_secret_file;

use super::{DirectorGroup, Launcher, Node, ReservedPort};

pub struct PoolNode {
    pub node: Node,
    _port: ReservedPort,
}

impl PoolNode {
    /// Creates the machine's credential and starts its process.
    pub async fn start(
        launcher: &Launcher,
        directors: &DirectorGroup,
        name: &str,
        (port, advertised_address): (ReservedPort, SocketAddr),
        uplink_limit_bps: u64,
    ) -> anyhow::Result<Self> {
        let credential_path = launcher.join_path(&format!("{name}.credential"));
        let response = directors.client.create_relay(name).await?;
        write_secret_file(credential_path.as_ref(), &response.credential.0)?;
        let mut options = vec![
            ("credential-file", credential_path),
            ("listen", port.address.to_string()),
            ("advertise", advertised_address.to_string()),
            ("uplink-limit", format!("{uplink_limit_bps}bps")),
        ];
        options.extend(directors.list_urls().into_iter().map(|url| ("director", url)));
        let mut node = launcher.create_node(name, &["relay"], &options);
        node.start_process()?;
        Ok(Self { node, _port: port })
    }
}
