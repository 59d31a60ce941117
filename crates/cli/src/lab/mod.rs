//! `trackmesh lab` and `trackmesh demo`.

mod campaign;
mod codec_model;
mod control_hosts;
mod demo;
mod distributed;
mod explain;
mod node;
mod population;
mod recording;
mod run;
mod start_time;

use std::process::ExitCode;

use clap::{Args, Subcommand};
use trackmesh_lab::playback::Progress;
use trackmesh_lab::scenario::{Overrides, Scenario};
use trackmesh_lab::workload::Workload;
use trackmesh_protocol::units::{Bitrate, HumanDuration};

pub use demo::{DemoArguments, run_demo};

const MISSING_FEATURE_MESSAGE: &str =
    "this build omits feature=\"lab\"; in a checkout, run `cargo run --release -- lab ...`";

#[derive(Subcommand)]
pub enum LabCommand {
    /// Run a scenario and check every promise; exit status 1 if one broke or a gate was missed
    Run(run::RunArguments),
    /// Separate machines: run and check this machine's sessions of a scenario, on running directors
    RunShard(run::ShardArguments),
    /// Simulate random fault schedules; exit status 1 if one broke a promise or did not recover
    Campaign(campaign::CampaignArguments),
    /// Simulate populations of scenarios; exit status 1 if a run failed or a metric got worse
    Population(population::PopulationArguments),
    /// Check and score a recording from one or many machines
    Check(recording::CheckArguments),
    /// Rewrite a recording in place at about a tenth of its size, keeping every record
    Compact(recording::PathArguments),
    /// Explain the slowest and the skipped frames of a traced run, hop by hop
    Explain(explain::ExplainArguments),
    /// Print a recording as JSON Lines
    Export(recording::PathArguments),
    /// Separate machines: run and record many hosts without media in this process
    PlayControlHosts(control_hosts::ControlHostArguments),
    /// For `lab run` and `lab supervise`: run a node with the clock and disk faults that standard
    /// input describes
    #[command(subcommand, hide = true)]
    RunNode(node::NodeCommand),
    /// For `host --stage-subcommand`: answer the jobs of the media stage with the codec model
    #[command(hide = true)]
    RunCodecModel,
    /// For `lab run`: execute a command that ends with the parent process
    #[cfg(target_os = "linux")]
    #[command(hide = true)]
    Exec {
        parent_pid: u32,
        #[arg(last = true, required = true)]
        argv: Vec<String>,
    },
    #[command(flatten)]
    Distributed(distributed::DistributedCommand),
}

impl LabCommand {
    pub fn is_simulation(&self) -> bool {
        matches!(
            self,
            Self::Campaign(_) | Self::Run(run::RunArguments { engine: run::Engine::Sim, .. })
        )
    }

    pub fn run_command(self) -> anyhow::Result<ExitCode> {
        match self {
            Self::RunCodecModel => codec_model::run_codec_model(),
            #[cfg(target_os = "linux")]
            Self::Exec { parent_pid, argv } => {
                Err(trackmesh_lab::cluster::execute_as_child(&argv, parent_pid).into())
            }
            // `up` and `demo` need the commands above. The linker drops the code of those below.
            _ if !cfg!(feature = "lab") => anyhow::bail!(MISSING_FEATURE_MESSAGE),
            Self::Run(arguments) => run::run_scenario(arguments),
            Self::RunShard(arguments) => run::run_shard(arguments),
            Self::RunNode(command) => node::run_node(command),
            Self::Campaign(arguments) => campaign::run_campaign(arguments),
            Self::Population(arguments) => population::run_populations(arguments),
            Self::Check(arguments) => recording::check_recording(arguments),
            Self::Compact(arguments) => recording::compact_recording(arguments),
            Self::Distributed(command) => distributed::run_command(command),
            Self::Explain(arguments) => explain::print_explanation(arguments),
            Self::PlayControlHosts(arguments) => arguments.play_hosts().map(|()| ExitCode::SUCCESS),
            Self::Export(arguments) => recording::export_recording(arguments),
        }
    }
}

#[derive(Args)]
struct WorkloadArguments {
    /// The name of a built-in scenario, such as relay-failure, or a TOML or JSON scenario file
    scenario: String,
    /// Seed of the workload, the network and the faults
    #[arg(long, default_value_t = 1, value_name = "N")]
    seed: u64,
    /// Number of hosts in each generated session, instead of the scenario's
    #[arg(long, value_name = "N")]
    hosts: Option<usize>,
    /// Duration, such as 10s, instead of the scenario's
    #[arg(long)]
    duration: Option<HumanDuration>,
    /// Set limits by hand: give each host without `uplink_limit` its uplink less this, such as 7Mbps
    #[arg(long, value_name = "BITRATE")]
    uplink_reserve: Option<Bitrate>,
}

impl WorkloadArguments {
    fn load_workload(&self) -> anyhow::Result<Workload> {
        self.expand_scenario(&Scenario::load(&self.scenario)?, self.seed)
    }

    fn expand_scenario(&self, scenario: &Scenario, seed: u64) -> anyhow::Result<Workload> {
        let duration = self.duration.map(|duration| duration.0);
        scenario.expand(
            seed,
            &Overrides { host_count: self.hosts, duration, uplink_reserve: self.uplink_reserve },
        )
    }
}

fn print_progress(progress: Progress) {
    match progress.time_us {
        Some(time_us) => eprintln!("{:5.1} s  {}", time_us as f64 / 1e6, progress.message),
        None => eprintln!("{}", progress.message),
    }
}

fn print_brief_progress(progress: Progress) {
    if !progress.verbose {
        print_progress(progress);
    }
}
