//! Saves, checks and exports recordings, and prints reports.

use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::Args;
use clap::builder::{PathBufValueParser, TypedValueParser};
use serde::Serialize;
use trackmesh_checker::{Criteria, Recording, Report};
use trackmesh_lab::process::HarnessReport;

const CRITERIA_FILE_NAME: &str = "criteria.json";

#[derive(Args)]
pub struct CheckArguments {
    /// A directory with the .tmrec files of one run in or below it, or one .tmrec or .jsonl file
    #[arg(value_name = "DIR")]
    path: PathBuf,
    /// The scenario's gates and goals [default: criteria.json beside the recording, if present]
    #[arg(long, value_name = "FILE")]
    criteria: Option<PathBuf>,
    #[command(flatten)]
    format: ReportArguments,
}

#[derive(Args)]
pub(super) struct ReportArguments {
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
    /// Also write a page with plots of delay and of each uplink
    #[arg(long, value_name = "FILE", value_parser = PathBufValueParser::new().try_map(check_html_path))]
    html: Option<PathBuf>,
}

/// Runs while the arguments are parsed, so that a refusal does not waste a run.
fn check_html_path(path: PathBuf) -> anyhow::Result<PathBuf> {
    let is_html = |contents: &[u8]| contents.to_ascii_lowercase().starts_with(b"<!doctype html");
    trackmesh_support::check_replaceable_file("html", &path, "an HTML page", is_html)?;
    Ok(path)
}

impl ReportArguments {
    /// Checks `recording` and outputs the report. Returns the exit status for the verdict.
    pub fn report_recording(
        &self,
        recording: &Recording,
        criteria: &Criteria,
        harness: Option<HarnessReport>,
    ) -> anyhow::Result<ExitCode> {
        let Some(path) = &self.html else {
            let report = trackmesh_checker::check(recording, criteria);
            return RunReport { report, harness }.print_report(self.json);
        };
        let (report, page) = trackmesh_checker::check_with_plots(recording, criteria);
        let exit_code = RunReport { report, harness }.print_report(self.json)?;
        std::fs::write(path, page).with_context(|| format!("cannot write html={path:?}"))?;
        Ok(exit_code)
    }
}

#[derive(Args)]
pub struct PathArguments {
    /// A directory with the .tmrec files of one run in or below it, or one such file
    #[arg(value_name = "DIR")]
    path: PathBuf,
}

#[derive(Serialize)]
struct RunReport {
    #[serde(flatten)]
    pub report: Report,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub harness: Option<HarnessReport>,
}

impl RunReport {
    /// Returns the exit status for the verdict.
    pub fn print_report(&self, json: bool) -> anyhow::Result<ExitCode> {
        let text = match &self.harness {
            _ if json => serde_json::to_string_pretty(self)?,
            Some(harness) => format!("\n{harness}\n\n{}", self.report),
            None => self.report.to_string(),
        };
        ignore_broken_pipe(writeln!(io::stdout(), "{}", text.trim_end()))?;
        Ok(if self.report.passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
    }
}

/// Creates `directory` if it is missing.
pub(super) fn write_criteria(directory: &Path, criteria: &Criteria) -> anyhow::Result<()> {
    let text = serde_json::to_string_pretty(criteria)? + "\n";
    std::fs::create_dir_all(directory)
        .and_then(|()| std::fs::write(directory.join(CRITERIA_FILE_NAME), text))
        .with_context(|| format!("cannot write to directory={directory:?}"))
}

fn read_criteria(path: &Path) -> anyhow::Result<Criteria> {
    let describe_failure = || format!("invalid criteria file={path:?}");
    let text = trackmesh_support::read_text_file(path)?;
    let criteria: Criteria = serde_json::from_str(&text).with_context(describe_failure)?;
    criteria.validate().with_context(describe_failure)?;
    Ok(criteria)
}

pub(super) fn check_recording(arguments: CheckArguments) -> anyhow::Result<ExitCode> {
    let CheckArguments { path, criteria, format } = arguments;
    let recording = Recording::read(&path)?;
    let default_path = if path.is_dir() {
        path.join(CRITERIA_FILE_NAME)
    } else {
        path.with_file_name(CRITERIA_FILE_NAME)
    };
    let criteria = match criteria {
        Some(path) => read_criteria(&path)?,
        None if default_path.exists() => read_criteria(&default_path)?,
        None => {
            eprintln!(
                "{default_path:?} is missing; checking the promises without a scenario's gates"
            );
            Criteria::default()
        }
    };
    format.report_recording(&recording, &criteria, None)
}

pub(super) fn compact_recording(arguments: PathArguments) -> anyhow::Result<ExitCode> {
    trackmesh_checker::compact_files(&arguments.path)?;
    Ok(ExitCode::SUCCESS)
}

pub(super) fn export_recording(arguments: PathArguments) -> anyhow::Result<ExitCode> {
    ignore_broken_pipe(Recording::read(&arguments.path)?.export_json_lines(io::stdout().lock()))?;
    Ok(ExitCode::SUCCESS)
}

pub(super) fn ignore_broken_pipe(result: io::Result<()>) -> io::Result<()> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}
