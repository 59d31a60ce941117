//! `trackmesh lab population`.

use std::io::{self, Write};
use std::num::{NonZeroU32, NonZeroUsize};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use clap::Args;
use comfy_table::Table;
use comfy_table::presets::NOTHING;
use trackmesh_lab::population::{
    Comparison, Results, Role, Runner, Verdict, compare_results, load_populations,
};

use super::recording::ignore_broken_pipe;

#[derive(Args)]
pub struct PopulationArguments {
    /// The populations to run [default: all]
    #[arg(value_name = "NAME")]
    names: Vec<String>,
    /// The file that lists the populations
    #[arg(long, default_value = "crates/lab/populations/index.toml", value_name = "FILE")]
    index: PathBuf,
    /// Run only the seeds that CI runs
    #[arg(long)]
    subset: bool,
    /// Number of seeds of each population, instead of the index's
    #[arg(long, value_name = "N")]
    seeds: Option<NonZeroU32>,
    /// The first seed of each population
    #[arg(long, default_value_t = 1, value_name = "N")]
    first_seed: u32,
    /// The trackmesh executable to measure [default: this one]
    #[arg(long, value_name = "PATH")]
    binary: Option<PathBuf>,
    /// The stored result to compare with [default: results.toml beside the index]
    #[arg(long, value_name = "FILE")]
    baseline: Option<PathBuf>,
    /// Compare with this trackmesh executable, of any release
    #[arg(long, value_name = "PATH", conflicts_with = "baseline")]
    baseline_binary: Option<PathBuf>,
    /// Write these populations to the stored result, instead of comparing them with it
    #[arg(long, conflicts_with_all = ["baseline_binary", "subset"])]
    update: bool,
    /// Number of runs in parallel [default: the number of CPUs]
    #[arg(long, value_name = "N")]
    jobs: Option<NonZeroUsize>,
}

#[tokio::main(flavor = "current_thread")]
pub(super) async fn run_populations(arguments: PopulationArguments) -> anyhow::Result<ExitCode> {
    let mut populations = load_populations(&arguments.index, &arguments.names, arguments.subset)?;
    for population in &mut populations {
        population.seed_count = arguments.seeds.map_or(population.seed_count, NonZeroU32::get);
    }
    let job_count = arguments.jobs.map_or_else(std::thread::available_parallelism, Ok)?;
    let runner = Runner { first_seed: arguments.first_seed, job_count };
    let stored_path = arguments.baseline.unwrap_or(arguments.index.with_file_name("results.toml"));
    let executable = arguments.binary.map_or_else(std::env::current_exe, Ok)?;

    let baseline = match arguments.baseline_binary {
        Some(executable) => {
            let print_error = |message| eprintln!("SKIPPED {message}");
            let results = runner
                .run_populations(&executable, Role::Baseline, &populations, print_error)
                .await?;
            populations.retain(|population| results.0.contains_key(&population.name));
            ensure!(!populations.is_empty(), "baseline_binary={executable:?} ran no population");
            Some(results)
        }
        None if arguments.update => None,
        None => Some(Results::read(&stored_path)?),
    };
    let run_count: u64 = populations.iter().map(|entry| u64::from(entry.seed_count)).sum();
    eprintln!("Simulating {run_count} runs");
    let mut failure_count = 0;
    let print_failure = |message| {
        failure_count += 1;
        eprintln!("FAILED {message}");
    };
    let candidate =
        runner.run_populations(&executable, Role::Candidate, &populations, print_failure).await?;

    let mut comparisons = Vec::new();
    if let Some(baseline) = baseline {
        comparisons = compare_results(&baseline, &candidate)?;
        ignore_broken_pipe(writeln!(io::stdout(), "{}\n", build_table(&comparisons)))?;
    } else {
        candidate.merge_into_file(&stored_path)?;
        eprintln!("Updated {}", stored_path.display());
    }
    let worse_count = comparisons.iter().filter(|entry| entry.verdict == Verdict::Worse).count();
    let has_passed = failure_count == 0 && worse_count == 0;
    ignore_broken_pipe(writeln!(
        io::stdout(),
        "{}: {failure_count} of {run_count} runs failed, {worse_count} of {} metrics are worse",
        if has_passed { "PASSED" } else { "FAILED" },
        comparisons.len()
    ))?;
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn build_table(comparisons: &[Comparison]) -> Table {
    let mut table = Table::new();
    table.load_style(NOTHING);
    table.set_header(["POPULATION", "METRIC", "BASELINE median/mean/max", "CANDIDATE", "P", ""]);
    for Comparison { population, metric, baseline, candidate, p_value, verdict } in comparisons {
        table.add_row([
            population.clone(),
            metric.to_string(),
            baseline.to_string(),
            candidate.to_string(),
            format!("{p_value:.0e}"),
            verdict.to_string(),
        ]);
    }
    table
}
