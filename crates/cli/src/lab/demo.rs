//! `trackmesh demo`.

use std::process::ExitCode;

use clap::Args;
use clap::builder::RangedU64ValueParser;
use trackmesh_lab::scenario::{Overrides, Scenario};
use trackmesh_protocol::limits::MAX_HOSTS_PER_SESSION;

use super::print_progress;
use super::run::{Engine, OutputArguments, run_and_check};

/// A host at the reference load takes about a quarter of a core, its share of the harness included.
const HOSTS_PER_CORE: usize = 3;
const MIN_DEFAULT_HOST_COUNT: usize = 6;
const MAX_DEFAULT_HOST_COUNT: usize = 40;

#[derive(Args)]
pub struct DemoArguments {
    /// Number of hosts [default: 3 per CPU core, from 6 to 40]
    #[arg(long, value_name = "N")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::from(3..=MAX_HOSTS_PER_SESSION as u64))]
    hosts: Option<usize>,
    /// Seed of the show and the network
    #[arg(long, default_value_t = 1, value_name = "N")]
    seed: u64,
    /// Continue the show until Ctrl-C, to try the crew console
    #[arg(long, conflicts_with = "trace")]
    keep_running: bool,
    #[command(flatten)]
    output: OutputArguments,
}

pub fn run_demo(arguments: DemoArguments) -> anyhow::Result<ExitCode> {
    let core_count = std::thread::available_parallelism()?.get();
    let default_host_count =
        (core_count * HOSTS_PER_CORE).clamp(MIN_DEFAULT_HOST_COUNT, MAX_DEFAULT_HOST_COUNT);
    let overrides =
        Overrides { host_count: arguments.hosts.or(Some(default_host_count)), duration: None };
    let workload = Scenario::parse_toml("demo", include_str!("demo.toml"))?
        .expand(arguments.seed, &overrides)?;
    eprintln!(
        "Each host publishes 2 video and 2 audio tracks through an emulated 25 Mbit/s uplink.\n\
         The crew edits the show, and halfway through the busiest relay is killed.\n"
    );
    run_and_check(
        &workload,
        Engine::Process,
        &arguments.output,
        arguments.keep_running,
        print_progress,
    )
}
