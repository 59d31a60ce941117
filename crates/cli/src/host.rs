//! `trackmesh host`: joins a session and serves the local API.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::{ArgGroup, Args};
use hex::FromHex;
use trackmesh_host::api::{AccessPolicy, serve_api};
use trackmesh_host::{Host, HostOptions, IngestAddress, IngestListener};
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::PrivateKey;
use trackmesh_protocol::units::parse_bitrate;
use trackmesh_support::{
    bind_tcp_listener, load_or_create_secret, read_text_file, wait_for_shutdown_signal,
};
use url::Url;

#[derive(Args)]
#[command(group(ArgGroup::new("invitation_source").required(true).multiple(true)))]
pub struct HostArguments {
    /// The invitation from the crew
    #[arg(long, env = "TRACKMESH_INVITATION", hide_env_values = true, group = "invitation_source")]
    invitation: Option<String>,
    /// File that contains the invitation; overrides --invitation
    #[arg(long, value_name = "FILE", group = "invitation_source")]
    invitation_file: Option<PathBuf>,
    /// This host's private key, created if missing; keep it to rejoin with the same invitation
    #[arg(long, value_name = "FILE", default_value = "trackmesh-host.key")]
    key_file: PathBuf,
    /// The most that this host sends, such as 25Mbps; leave room for its own broadcast
    #[arg(long, value_name = "BITRATE", value_parser = parse_bitrate)]
    uplink_limit: u64,
    /// UDP address for media; `[::]:PORT` accepts IPv4 and IPv6
    #[arg(long, value_name = "ADDRESS", default_value = "0.0.0.0:0")]
    listen: SocketAddr,
    /// UDP address at which other hosts reach this one; repeatable [default: the local address]
    #[arg(long, value_name = "ADDRESS")]
    advertise: Vec<SocketAddr>,
    /// URL of a director replica, instead of those in the invitation; repeatable
    #[arg(long, value_name = "URL")]
    director: Vec<String>,
    /// TCP address of the local API
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7500")]
    api_listen: SocketAddr,
    /// The local API's token, created if missing
    #[arg(long, value_name = "FILE", default_value = "trackmesh-host.token")]
    api_token_file: PathBuf,
    /// DNS name, besides localhost, by which clients may address the API; repeatable
    #[arg(long, value_name = "NAME")]
    api_allow_host: Vec<String>,
    /// Origin of a web page that may use the API with its token; repeatable
    #[arg(long, value_name = "URL")]
    api_allow_origin: Vec<Url>,
    /// Take MPEG-TS without a token from udp://:PORT or tcp://:PORT on loopback, or from standard
    /// input with pipe:; append ?video=TRACK&audio=TRACK to choose the tracks; repeatable
    #[arg(long, value_name = "URL")]
    ingest: Vec<IngestAddress>,
    /// Append a JSON line to this file for each frame arrival, duplicate and repair step
    #[arg(long, value_name = "FILE")]
    trace_file: Option<PathBuf>,
}

pub fn run_host(arguments: HostArguments) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(serve_host(arguments));
    // A DNS lookup in progress must not delay the exit.
    runtime.shutdown_background();
    result.map(|()| ExitCode::SUCCESS)
}

async fn serve_host(arguments: HostArguments) -> anyhow::Result<()> {
    let shutdown = wait_for_shutdown_signal()?;
    let mut invitation = read_invitation(&arguments)?;
    invitation.override_director_urls(&arguments.director);
    let listener = bind_tcp_listener(arguments.api_listen)?;
    let policy = AccessPolicy {
        token_hash: load_or_create_secret(&arguments.api_token_file)?.compute_hash(),
        allowed_hosts: arguments.api_allow_host,
        allowed_origins: arguments.api_allow_origin,
    };
    let options = HostOptions {
        invitation,
        private_key: load_or_create_key(&arguments.key_file)?,
        listen_address: arguments.listen,
        advertised_addresses: arguments.advertise,
        uplink_limit_bps: arguments.uplink_limit,
        trace_file: arguments.trace_file,
    };
    let ingest_listeners = bind_ingest_listeners(arguments.ingest).await?;
    let host = Host::start(options).await?;
    for ingest_listener in ingest_listeners {
        tokio::spawn(ingest_listener.serve(host.handle().clone()));
    }
    let api_url = format!("http://{}", listener.local_addr()?);
    tracing::info!(api_url, token_file = ?arguments.api_token_file, "host started");
    let server = serve_api(listener, host.handle().clone(), policy);
    tokio::select! {
        result = server => result.context("the local API failed"),
        result = host.run_until(shutdown) => result,
    }
}

async fn bind_ingest_listeners(
    addresses: Vec<IngestAddress>,
) -> anyhow::Result<Vec<IngestListener>> {
    let pipe_count = addresses.iter().filter(|address| address.is_pipe()).count();
    anyhow::ensure!(pipe_count <= 1, "--ingest pipe: is given {pipe_count} times, expected once");
    let mut listeners = Vec::new();
    for address in addresses {
        listeners.push(IngestListener::bind(address).await?);
    }
    Ok(listeners)
}

fn read_invitation(arguments: &HostArguments) -> anyhow::Result<Invitation> {
    match &arguments.invitation_file {
        Some(path) => {
            read_text_file(path)?.parse().with_context(|| format!("invitation_file={path:?}"))
        }
        None => Ok(arguments.invitation.as_deref().unwrap_or_default().parse()?),
    }
}

fn load_or_create_key(path: &Path) -> anyhow::Result<PrivateKey> {
    let bytes = FromHex::from_hex(load_or_create_secret(path)?.0).ok();
    bytes
        .map(PrivateKey)
        .with_context(|| format!("key_file={path:?} must contain 64 hexadecimal digits"))
}
