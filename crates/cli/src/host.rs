//! `trackmesh host`: joins a session and serves the local API.

mod check;
mod key_file;
pub mod page;
mod token_file;
#[cfg(windows)]
mod windows_timers;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Subcommand};
use trackmesh_host::KnownReplicas;
use trackmesh_host::api::{AccessPolicy, PageStore, serve_api, serve_api_during_start};
use trackmesh_host::network::{find_default_listen_address, measure_uplink_limit};
use trackmesh_host::{
    ClockSkew, Host, HostOptions, IngestAddress, IngestListener, InstanceLock, RecorderTask,
    StageCommand, close_orphaned_whip_connections,
};
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::units::{Bitrate, BitrateError, parse_bitrate};
use trackmesh_support::{
    bind_tcp_listener, load_or_create_secret, read_text_file, wait_for_hangup,
    wait_for_shutdown_signal,
};
use url::Url;

use key_file::KeyFile;
use token_file::select_token_file;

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
    /// Measure the uplink at the start, and always leave this much of it for this host's own
    /// broadcast [default: yield to the broadcast when it runs]
    #[arg(long, value_name = "BITRATE", value_parser = parse_bitrate_or_zero)]
    broadcast_bitrate: Option<Bitrate>,
}

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct HostArguments {
    #[command(subcommand)]
    command: Option<HostCommand>,
    #[command(flatten)]
    network: NetworkArguments,
    /// This host's private key, created if missing; keep it to rejoin with the same invitation
    /// [default: a file in the user's data directory, or an existing ./trackmesh-host.key]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,
    /// The most that this host sends, such as 25Mbps [default: what the uplink has free]
    #[arg(long, value_name = "BITRATE", value_parser = parse_bitrate)]
    #[arg(conflicts_with = "broadcast_bitrate")]
    uplink_limit: Option<u64>,
    /// UDP address at which other hosts reach this one; repeatable [default: discovered]
    #[arg(long, value_name = "ADDRESS")]
    advertise: Vec<SocketAddr>,
    /// TCP address of the local API
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:7500")]
    api_listen: SocketAddr,
    /// The local API's token, created if missing [default: trackmesh-host.token, or another name if
    /// another host has used that; with --open-page, in the user's data directory]
    #[arg(long, value_name = "FILE")]
    api_token_file: Option<PathBuf>,
    /// Open this host's page in the browser; if the host already runs with this option, do only that
    #[arg(long)]
    open_page: bool,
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
    /// Where the recordings that the crew starts are written [default: `recordings` beside the key file]
    #[arg(long, value_name = "DIRECTORY", env = "TRACKMESH_RECORDING_DIRECTORY")]
    recording_directory: Option<PathBuf>,
    /// Append a JSON line to this file for each frame arrival, duplicate and repair step
    #[arg(long, value_name = "FILE")]
    trace_file: Option<PathBuf>,
    /// For `lab run`: the subcommand that runs the media stage
    #[arg(long, hide = true, value_delimiter = ' ', default_value = "stage")]
    stage_subcommand: Vec<String>,
}

pub fn run_host(
    arguments: HostArguments,
    clock_skew: Option<&'static dyn ClockSkew>,
) -> anyhow::Result<ExitCode> {
    #[cfg(windows)]
    windows_timers::raise_timer_resolution();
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
    let key_file = KeyFile::open(arguments.key_file, &invitation)?;
    let token_file = match arguments.api_token_file {
        Some(path) => path,
        None if arguments.open_page => {
            select_token_file(&key_file::create_data_directory()?, &invitation)?
        }
        None => select_token_file(Path::new(""), &invitation)?,
    };
    let token = load_or_create_secret(&token_file)?;
    let (listener, _page_lock) = if arguments.open_page {
        match page::bind_and_open_page(arguments.api_listen, &token, &key_file.path)? {
            Some((listener, lock)) => (listener, Some(lock)),
            None => return Ok(()),
        }
    } else {
        (bind_tcp_listener(arguments.api_listen)?, None)
    };
    let policy = AccessPolicy {
        token_hash: token.compute_hash(),
        allowed_hosts: arguments.api_allow_host,
        allowed_origins: arguments.api_allow_origin,
    };
    let instance_lock = InstanceLock::try_acquire(&key_file.path);
    let whip_state_directory = key_file.path.with_added_extension("whip");
    close_orphaned_whip_connections(&whip_state_directory);
    let ingest_listeners = bind_ingest_listeners(arguments.ingest).await?;
    let replica_file = (arguments.network.director.is_empty())
        .then(|| key_file.path.with_added_extension("replicas"));
    let director_urls = KnownReplicas::open(&invitation, replica_file.clone())?.list_base_urls();
    let current_invitation = Invitation { director_urls, ..invitation.clone() };
    let uplink_limit_bps = match arguments.network.broadcast_bitrate {
        None | Some(Bitrate(0)) => arguments.uplink_limit,
        Some(Bitrate(broadcast_bps)) => {
            let limit = measure_uplink_limit(&current_invitation, listen_address, broadcast_bps);
            tokio::select! {
                limit = serve_api_during_start(&listener, policy.clone(), limit) => Some(limit??),
                () = &mut shutdown => return Ok(()),
            }
        }
    };
    let page_store = PageStore::open(key_file.path.with_added_extension("page-state"), &invitation);
    let options = HostOptions {
        invitation,
        private_key: key_file.key.clone(),
        instance: instance_lock.as_ref().map(|lock| lock.instance.clone()),
        listen_address,
        advertised_addresses: arguments.advertise,
        uplink_limit_bps,
        trace_file: arguments.trace_file,
        stage_command: Some(StageCommand {
            executable: find_own_executable()?,
            arguments: arguments.stage_subcommand,
        }),
        whip_state_directory: Some(whip_state_directory),
        timeline_file: Some(key_file.path.with_added_extension("timelines")),
        replica_file,
        exit_file: Some(key_file.path.with_added_extension("exits")),
        clock_skew,
    };
    let host = tokio::select! {
        host = Host::start(options) => host?,
        () = &mut shutdown => return Ok(()),
    };
    for ingest_listener in ingest_listeners {
        tokio::spawn(ingest_listener.serve(host.handle().clone()));
    }
    let recording_directory =
        arguments.recording_directory.unwrap_or_else(|| key_file.path.with_file_name("recordings"));
    let recorder = RecorderTask::start(host.handle().clone(), recording_directory);
    let api_url = format!("http://{}", listener.local_addr()?);
    tracing::info!(api_url, token_file = %token_file.display(), key_file = %key_file.path.display(), "host started");
    let server = serve_api(listener, host.handle().clone(), policy, page_store);
    let result = tokio::select! {
        result = server => result.context("the local API failed"),
        result = host.run_until(shutdown) => result.map_err(|error| key_file.handle_rejection(error)),
    };
    recorder.finish_files().await;
    result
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
    anyhow::ensure!(
        !invitation.is_for_pool_machine(),
        "the invitation is the credential of the pool machine {:?}; run `trackmesh relay`",
        invitation.host
    );
    invitation.override_director_urls(&arguments.director);
    Ok(invitation)
}
