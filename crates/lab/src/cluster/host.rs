//! The process of one host.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::ensure;
use trackmesh_client::HostClient;
use trackmesh_protocol::keys::Secret;
use trackmesh_support::{load_or_create_secret, write_secret_file};

use super::{Launcher, Node, ReservedPort, reserve_port};

pub struct HostSettings {
    /// The stem of the host's file names.
    pub node_name: String,
    pub invitation: Secret,
    pub media_port: ReservedPort,
    /// The UDP address at which other hosts reach this one.
    pub advertised_address: SocketAddr,
    /// The host connects to the first that responds.
    pub director_urls: Vec<String>,
    /// If `None`, the host measures its uplink.
    pub uplink_limit_bps: Option<u64>,
    pub trace: bool,
    /// Whether [`crate::codec_model`] replaces the media stage.
    pub uses_codec_model: bool,
}

pub struct HostNode {
    pub node: Node,
    pub api_url: String,
    pub token: Secret,
    pub client: HostClient,
    pub trace_path: Option<PathBuf>,
    _ports: [ReservedPort; 2],
}

impl HostNode {
    /// Writes the host's secrets without starting its process.
    pub fn create(launcher: &Launcher, settings: HostSettings) -> anyhow::Result<Self> {
        let [invitation_path, key_path, token_path, trace_path] =
            ["invitation", "key", "token", "trace"].map(|extension| {
                launcher.join_path(&format!("{}.{extension}", settings.node_name))
            });
        write_secret_file(invitation_path.as_ref(), &settings.invitation.0)?;
        let token = load_or_create_secret(token_path.as_ref())?;
        let trace_path = settings.trace.then_some(trace_path);
        let api_port = reserve_port()?;
        let mut options = vec![
            ("invitation-file", invitation_path),
            ("key-file", key_path),
            ("listen", settings.media_port.address.to_string()),
            ("advertise", settings.advertised_address.to_string()),
            ("api-listen", api_port.address.to_string()),
            ("api-token-file", token_path),
        ];
        options.extend(settings.uplink_limit_bps.map(|bps| ("uplink-limit", format!("{bps}bps"))));
        options.extend(settings.director_urls.into_iter().map(|url| ("director", url)));
        options.extend(trace_path.clone().map(|path| ("trace-file", path)));
        if settings.uses_codec_model {
            options.push(("stage-subcommand", "lab run-codec-model".to_owned()));
        }
        let api_url = format!("http://{}", api_port.address);
        Ok(Self {
            node: launcher.create_node(&settings.node_name, &["host"], &options),
            client: HostClient::new(&api_url, token.clone())?,
            api_url,
            token,
            trace_path: trace_path.map(PathBuf::from),
            _ports: [settings.media_port, api_port],
        })
    }

    pub async fn wait_until_joined(&mut self) -> anyhow::Result<()> {
        let probe = async || {
            ensure!(self.client.is_ready().await, "the host has not joined its session");
            Ok(())
        };
        self.node.wait_until_ready(probe).await
    }
}
