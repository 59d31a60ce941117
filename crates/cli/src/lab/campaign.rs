//! `trackmesh lab campaign`.

use std::io::{self, Write};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::Args;
use trackmesh_lab::campaign::{self, generate_schedule};

use super::recording::ignore_broken_pipe;

#[derive(Args)]
pub struct CampaignArguments {
    /// Number of schedules, with consecutive seeds
    #[arg(long, default_value = "100", value_name = "N")]
    count: NonZeroU32,
    /// Seed of the first schedule
    #[arg(long, default_value_t = 1, value_name = "N")]
    first_seed: u64,
    /// Number of schedules that run in parallel [default: the number of CPUs]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
    /// Write the scenario file of each failed seed to this directory
    #[arg(long, default_value = "campaign-failures", value_name = "DIR")]
    output_directory: PathBuf,
    /// Print the scenario file of this seed instead of running a campaign
    #[arg(long, value_name = "SEED", exclusive = true)]
    print_scenario: Option<u64>,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

pub(super) fn run_campaign(arguments: CampaignArguments) -> anyhow::Result<ExitCode> {
    if let Some(seed) = arguments.print_scenario {
        ignore_broken_pipe(write!(io::stdout(), "{}", generate_schedule(seed)))?;
        return Ok(ExitCode::SUCCESS);
    }
    let seeds = (arguments.first_seed..=u64::MAX).take(arguments.count.get() as usize);
    let job_count = arguments.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    let report = campaign::run_campaign(seeds, job_count, |seed, message| {
        eprintln!("seed={seed}: {message}");
        match write_scenario(&arguments.output_directory, seed) {
            Ok(path) => eprintln!("  trackmesh lab run {path:?} --engine sim --seed {seed}"),
            Err(error) => eprintln!("  {error:#}"),
        }
    });
    let text =
        if arguments.json { serde_json::to_string_pretty(&report)? } else { report.to_string() };
    ignore_broken_pipe(writeln!(io::stdout(), "{text}"))?;
    Ok(if report.failures.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn write_scenario(output_directory: &Path, seed: u64) -> anyhow::Result<PathBuf> {
    let path = output_directory.join(format!("seed-{seed}.toml"));
    std::fs::create_dir_all(output_directory)
        .and_then(|()| std::fs::write(&path, generate_schedule(seed)))
        .with_context(|| format!("cannot write to output_directory={output_directory:?}"))?;
    Ok(path)
}
