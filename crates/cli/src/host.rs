//! `trackmesh host`: joins a session and serves the local API.

mod check;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Subcommand};
use hex::FromHex;
use trackmesh_host::KnownReplicas;
use trackmesh_host::api::{AccessPolicy, serve_api, serve_api_during_start};
use trackmesh_host::network::{
    DEFAULT_BROADCAST_BPS, find_default_listen_address, measure_uplink_limit,
};
use trackmesh_host::{
    ClockSkew, Host, HostOptions, IngestAddress, IngestListener, InstanceLock,
    close_orphaned_whip_connections,
};
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::keys::PrivateKey;
use trackmesh_protocol::units::{Bitrate, BitrateError, parse_bitrate};
use trackmesh_support::{
    bind_tcp_listener, load_or_create_secret, read_text_file, wait_for_hangup,
    wait_for_shutdown_signal,
};
use url::Url;

#[derive(Subcommand)]
enum HostCommand {
    /// Measure this machine's NAT, uplink, path MTU, delay and clock, and say what to change
    Check(check::CheckArguments),
}

#[derive(Args)]
struct NetworkArguments {
    /// The invitation from the crew
    #[arg(long, env = "TRACKMESH_INVITATION", hide_env_values = true)]
    #[arg(required_unless_present = "invitation_file")]
    invitation: Option<String>,
    /// File that contains the invitation; overrides --invitation
    #[arg(long, value_name = "FILE")]
    invitation_file: Option<PathBuf>,
    /// URL of a director replica, instead of those in the invitation; repeatable
    #[arg(long, value_name = "URL")]
    director: Vec<String>,
    /// UDP address for media; `[::]:PORT` accepts IPv4 and IPv6 [default: a free port on both]
    #[arg(long, value_name = "ADDRESS")]
    listen: Option<SocketAddr>,
    /// The part of the measured uplink to leave for this host's own broadcast; 0 for none
    #[arg(long, value_name = "BITRATE", value_parser = parse_bitrate_or_zero)]
    #[arg(default_value_t = Bitrate(DEFAULT_BROADCAST_BPS))]
    broadcast_bitrate: Bitrate,
}

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct HostArguments {
    #[command(subcommand)]
    command: Option<HostCommand>,
    #[command(flatten)]
    network: NetworkArguments,
    /// This host's private key, created if missing; keep it to rejoin with the same invitation
    #[arg(long, value_name = "FILE", default_value = "trackmesh-host.key")]
    key_file: PathBuf,
    /// The most that this host sends, such as 25Mbps [default: 98% of the measured uplink, less
    /// --broadcast-bitrate]
    #[arg(long, value_name = "BITRATE", value_parser = parse_bitrate)]
    #[arg(conflicts_with = "broadcast_bitrate")]
    uplink_limit: Option<u64>,
    /// UDP address at which other hosts reach this one; repeatable [default: discovered]
    #[arg(long, value_name = "ADDRESS")]
    advertise: Vec<SocketAddr>,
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

pub fn run_host(
    arguments: HostArguments,
    clock_skew: Option<&'static dyn ClockSkew>,
) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = match arguments.command {
        Some(HostCommand::Check(arguments)) => runtime.block_on(check::run_check(arguments)),
        None => runtime.block_on(serve_host(arguments, clock_skew)).map(|()| ExitCode::SUCCESS),
    };
    // A DNS lookup in progress must not delay the exit.
    runtime.shutdown_background();
    result
}

async fn serve_host(
    arguments: HostArguments,
    clock_skew: Option<&'static dyn ClockSkew>,
) -> anyhow::Result<()> {
    let (termination, hangup) = (wait_for_shutdown_signal()?, wait_for_hangup()?);
    let mut shutdown = pin!(async {
        tokio::select! {
            () = termination => {}
            () = hangup => {}
        }
    });
    let invitation = read_invitation(&arguments.network)?;
    let listen_address = arguments.network.listen.unwrap_or_else(find_default_listen_address);
    let listener = bind_tcp_listener(arguments.api_listen)?;
    let policy = AccessPolicy {
        token_hash: load_or_create_secret(&arguments.api_token_file)?.compute_hash(),
        allowed_hosts: arguments.api_allow_host,
        allowed_origins: arguments.api_allow_origin,
    };
    let private_key = load_or_create_key(&arguments.key_file)?;
    let instance_lock = InstanceLock::try_acquire(&arguments.key_file);
    let whip_state_directory = arguments.key_file.with_added_extension("whip");
    close_orphaned_whip_connections(&whip_state_directory);
    let ingest_listeners = bind_ingest_listeners(arguments.ingest).await?;
    let broadcast_bps = arguments.network.broadcast_bitrate.0;
    let replica_file = (arguments.network.director.is_empty())
        .then(|| arguments.key_file.with_added_extension("replicas"));
    let director_urls = KnownReplicas::open(&invitation, replica_file.clone())?.list_base_urls();
    let current_invitation = Invitation { director_urls, ..invitation.clone() };
    let uplink_limit_bps = match arguments.uplink_limit {
        Some(limit_bps) => limit_bps,
        None => {
            let limit = measure_uplink_limit(&current_invitation, listen_address, broadcast_bps);
            tokio::select! {
                limit = serve_api_during_start(&listener, policy.clone(), limit) => limit??,
                () = &mut shutdown => return Ok(()),
            }
        }
    };
    let options = HostOptions {
        invitation,
        private_key,
        instance: instance_lock.as_ref().map(|lock| lock.instance.clone()),
        listen_address,
        advertised_addresses: arguments.advertise,
        uplink_limit_bps,
        trace_file: arguments.trace_file,
        stage_executable: Some(find_own_executable()?),
        whip_state_directory: Some(whip_state_directory),
        track_order_file: Some(arguments.key_file.with_added_extension("tracks")),
        lateness_file: Some(arguments.key_file.with_added_extension("lateness")),
        replica_file,
        exit_file: Some(arguments.key_file.with_added_extension("exits")),
        clock_skew,
    };
    let host = tokio::select! {
        host = Host::start(options) => host?,
        () = &mut shutdown => return Ok(()),
    };
    for ingest_listener in ingest_listeners {
        tokio::spawn(ingest_listener.serve(host.handle().clone()));
    }
    let api_url = format!("http://{}", listener.local_addr()?);
    tracing::info!(api_url, token_file = %arguments.api_token_file.display(), "host started");
    let server = serve_api(listener, host.handle().clone(), policy);
    tokio::select! {
        result = server => result.context("the local API failed"),
        result = host.run_until(shutdown) => result,
    }
}

/// On Linux, the path stays valid when an upgrade replaces the file.
fn find_own_executable() -> anyhow::Result<PathBuf> {
    if cfg!(target_os = "linux") {
        return Ok("/proc/self/exe".into());
    }
    std::env::current_exe().context("cannot find the path of this executable")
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

fn parse_bitrate_or_zero(text: &str) -> Result<Bitrate, BitrateError> {
    if text.trim() == "0" { Ok(Bitrate(0)) } else { text.parse() }
}

fn read_invitation(arguments: &NetworkArguments) -> anyhow::Result<Invitation> {
    let mut invitation: Invitation = match &arguments.invitation_file {
        Some(path) => {
            read_text_file(path)?.parse().with_context(|| format!("invitation_file={path:?}"))?
        }
        None => arguments.invitation.as_deref().unwrap_or_default().parse()?,
    };
    invitation.override_director_urls(&arguments.director);
    Ok(invitation)
}

fn load_or_create_key(path: &Path) -> anyhow::Result<PrivateKey> {
    let bytes = FromHex::from_hex(load_or_create_secret(path)?.0).ok();
    bytes
        .map(PrivateKey)
        .with_context(|| format!("key_file={path:?} must contain 64 hexadecimal digits"))
}
