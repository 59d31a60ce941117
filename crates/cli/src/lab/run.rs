//! `trackmesh lab run`.

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Args, ValueEnum};
use trackmesh_checker::Recording;
use trackmesh_lab::playback::ProgressCallback;
use trackmesh_lab::process::{self, HarnessReport, ProcessOptions};
use trackmesh_lab::simulator;
use trackmesh_lab::workload::Workload;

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
    run_and_check(&workload, arguments.engine, &arguments.output, false, print_brief_progress)
}

pub(super) fn run_and_check(
    workload: &Workload,
    engine: Engine,
    output: &OutputArguments,
    keep_running: bool,
    on_progress: ProgressCallback,
) -> anyhow::Result<ExitCode> {
    if let Some(directory) = &output.record {
        write_criteria(directory, &workload.criteria)?;
    }
    let (recording, harness) = match engine {
        Engine::Sim => {
            let trace_directory = output.record.as_deref().filter(|_| output.trace);
            (simulator::simulate(workload, trace_directory)?, None)
        }
        Engine::Process => {
            let (recording, harness) = run_processes(workload, output, keep_running, on_progress)?;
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
        &ProcessOptions { executable, directory, trace: output.trace, keep_running, on_progress },
    )
}
