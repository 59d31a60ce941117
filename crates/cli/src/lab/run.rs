//! `trackmesh lab run` and `run-shard`.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Args, ValueEnum};
use trackmesh_checker::Recording;
use trackmesh_lab::control_hosts::Shard;
use trackmesh_lab::playback::ProgressCallback;
use trackmesh_lab::process::{self, HarnessReport, ProcessOptions, SharedGroup};
use trackmesh_lab::scenario::Scenario;
use trackmesh_lab::simulator;
use trackmesh_lab::workload::Workload;

use super::distributed::DirectorArguments;
use super::recording::{ReportArguments, write_criteria};
use super::{WorkloadArguments, print_brief_progress};

#[derive(Args)]
pub struct RunArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// What runs the nodes
    #[arg(long, default_value = "process")]
    pub(super) engine: Engine,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args)]
pub struct ShardArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// This machine's index. Machine 0 announces the start time once all hosts have joined
    #[arg(long, value_name = "N")]
    shard_index: u32,
    /// Number of machines that divide the sessions
    #[arg(long, value_name = "N")]
    shard_count: u32,
    #[command(flatten)]
    directors: DirectorArguments,
    /// Address of `trackmesh lab clock`
    #[arg(long, value_name = "HOST:PORT")]
    reference: String,
    #[command(flatten)]
    output: OutputArguments,
}

#[derive(Args)]
pub(super) struct OutputArguments {
    /// Keep the recording and the nodes' logs in this directory
    #[arg(long, value_name = "DIR")]
    record: Option<PathBuf>,
    /// Have each host trace every frame, which costs CPU time
    #[arg(long, requires = "record")]
    trace: bool,
    #[command(flatten)]
    format: ReportArguments,
}

#[derive(Clone, Copy, ValueEnum)]
pub(super) enum Engine {
    /// Real processes, sockets and disks, in real time
    Process,
    /// The same protocol code on a virtual clock and network; one seed gives one result
    Sim,
}

pub(super) fn run_scenario(arguments: RunArguments) -> anyhow::Result<ExitCode> {
    let mut workload = arguments.workload.load_workload()?;
    if let Engine::Sim = arguments.engine {
        workload.criteria.late_delivery_tolerance_ms = simulator::LATE_DELIVERY_TOLERANCE_MS;
    }
    run_and_check(&workload, arguments.engine, &arguments.output, false, None, print_brief_progress)
}

pub(super) fn run_shard(arguments: ShardArguments) -> anyhow::Result<ExitCode> {
    let ShardArguments { workload, shard_index, shard_count, directors, reference, output } =
        arguments;
    let scenario = Scenario::load(&workload.scenario)?;
    let group = SharedGroup {
        urls: directors.director,
        token: trackmesh_support::read_secret_file(&directors.token_file)?,
        reference,
        awaited_sessions: if shard_index == 0 { scenario.list_session_names() } else { Vec::new() },
    };
    let scenario = scenario.select_shard(Shard::new(shard_index, shard_count)?)?;
    // With one seed, all machines would draw the same hosts.
    let seed = workload.seed.wrapping_mul(shard_count.into()).wrapping_add(shard_index.into());
    let workload = workload.expand_scenario(&scenario, seed)?;
    run_and_check(&workload, Engine::Process, &output, false, Some(group), print_brief_progress)
}

pub(super) fn run_and_check(
    workload: &Workload,
    engine: Engine,
    output: &OutputArguments,
    keep_running: bool,
    shared_group: Option<SharedGroup>,
    on_progress: ProgressCallback,
) -> anyhow::Result<ExitCode> {
    if let Some(directory) = &output.record {
        write_criteria(directory, &workload.criteria)?;
    }
    let (recording, harness) = match engine {
        Engine::Sim if !cfg!(feature = "lab") => anyhow::bail!(super::MISSING_FEATURE_MESSAGE),
        Engine::Sim => {
            let trace_directory = output.record.as_deref().filter(|_| output.trace);
            (simulator::simulate(workload, trace_directory)?, None)
        }
        Engine::Process => {
            let (recording, harness) =
                run_processes(workload, output, keep_running, shared_group, on_progress)?;
            (recording, Some(harness))
        }
    };
    if let Some(directory) = &output.record {
        recording.write(directory, "run")?;
    }
    output.format.report_recording(&recording, &workload.criteria, harness)
}

fn run_processes(
    workload: &Workload,
    output: &OutputArguments,
    keep_running: bool,
    shared_group: Option<SharedGroup>,
    on_progress: ProgressCallback,
) -> anyhow::Result<(Recording, HarnessReport)> {
    let temporary_directory;
    let directory = match &output.record {
        Some(directory) => directory.clone(),
        None => {
            temporary_directory = tempfile::TempDir::with_prefix("trackmesh-")?;
            temporary_directory.path().to_owned()
        }
    };
    let executable = std::env::current_exe()?;
    process::run_workload(
        workload,
        &ProcessOptions {
            executable,
            directory,
            trace: output.trace,
            keep_running,
            shared_group,
            on_progress,
        },
    )
}
