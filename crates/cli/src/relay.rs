//! `trackmesh relay`: runs a machine of the relay pool.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::Args;
use trackmesh_host::{PoolOptions, run_pool_machine};
use trackmesh_protocol::invitation::Invitation;
use trackmesh_protocol::units::parse_bitrate;
use trackmesh_support::{raise_open_file_limit, read_text_file, wait_for_shutdown_signal};

use crate::crew::{RelayCommand, run_relay_command};

#[derive(Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
pub struct RelayArguments {
    #[command(subcommand)]
    command: Option<RelayCommand>,
    #[command(flatten)]
    machine: Option<MachineArguments>,
}

#[derive(Args)]
struct MachineArguments {
    /// File that contains the output of `trackmesh relay create`
    #[arg(long, value_name = "FILE")]
    credential_file: PathBuf,
    /// The most that all sessions together send, such as 10Gbps
    #[arg(long, value_name = "BITRATE", value_parser = parse_bitrate)]
    uplink_limit: u64,
    /// UDP and TCP address for all sessions; `[::]:PORT` accepts IPv4 and IPv6
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// Address at which hosts reach this machine; repeatable [default: --listen]
    #[arg(long, value_name = "ADDRESS")]
    advertise: Vec<SocketAddr>,
    /// URL of a director replica, instead of those in the credential; repeatable
    #[arg(long, value_name = "URL")]
    director: Vec<String>,
}

pub fn run_relay(arguments: RelayArguments) -> anyhow::Result<ExitCode> {
    if let Some(command) = arguments.command {
        return run_relay_command(command);
    }
    let arguments = arguments.machine.context("pass --credential-file or a subcommand")?;
    let path = &arguments.credential_file;
    let mut credential: Invitation =
        read_text_file(path)?.parse().with_context(|| format!("credential_file={path:?}"))?;
    credential.override_director_urls(&arguments.director);
    let options = PoolOptions {
        credential,
        listen_address: arguments.listen,
        advertised_addresses: arguments.advertise,
        uplink_limit_bps: arguments.uplink_limit,
        replica_file: arguments.director.is_empty().then(|| path.with_added_extension("replicas")),
    };
    raise_open_file_limit();
    crate::logging::start_background_log()?;
    let runtime = tokio::runtime::Builder::new_multi_thread().enable_all().build()?;
    let result =
        runtime.block_on(async { run_pool_machine(options, wait_for_shutdown_signal()?).await });
    // A DNS lookup in progress must not delay the exit.
    runtime.shutdown_background();
    result.map(|()| ExitCode::SUCCESS)
}
