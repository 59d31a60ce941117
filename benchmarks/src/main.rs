//! Plays a lab scenario on another system, with the lab's clients, emulator and checker.

mod config;
mod harness;
mod peer;
mod schedule;

use std::path::PathBuf;

use clap::Parser;
use trackmesh_lab::scenario::{Overrides, Scenario};
use trackmesh_protocol::units::HumanDuration;

use crate::config::System;

#[derive(Parser)]
enum Command {
    /// Play a scenario and print the checker's metrics as JSON
    Run {
        /// A built-in name or a scenario file, with no fault other than a permanent `hang`
        scenario: String,
        #[arg(long, default_value_t = 2)]
        seed: u64,
        #[arg(long)]
        hosts: Option<usize>,
        #[arg(long)]
        duration: Option<HumanDuration>,
        /// Keep the processes' logs in this directory
        #[arg(long)]
        log_directory: Option<PathBuf>,
        #[command(subcommand)]
        system: System,
    },
    /// Run one host of a system
    #[command(hide = true)]
    Peer { config_file: PathBuf },
}

fn main() -> anyhow::Result<()> {
    #[allow(deprecated, reason = "iroh and moq-tokio are built with ring, as trackmesh is")]
    rustls::crypto::ring::default_provider().install_default().expect("no provider is installed");
    match Command::parse() {
        Command::Run { scenario, seed, hosts, duration, log_directory, system } => {
            let overrides = Overrides {
                host_count: hosts,
                duration: duration.map(|value| value.0),
                ..Overrides::default()
            };
            let workload = Scenario::load(&scenario)?.expand(seed, &overrides)?;
            let temporary_directory = tempfile::tempdir()?;
            let directory = log_directory.as_deref().unwrap_or(temporary_directory.path());
            std::fs::create_dir_all(directory)?;
            let report = harness::run_workload(workload, &system, directory)?;
            println!("{report:#}");
            Ok(())
        }
        Command::Peer { config_file } => {
            peer::run_peer(serde_json::from_slice(&std::fs::read(config_file)?)?)
        }
    }
}
