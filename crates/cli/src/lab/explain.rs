//! `trackmesh lab explain`.

use std::io::{self, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use clap::Args;
use trackmesh_lab::explain::{FrameFilter, explain_frames};

use super::recording::ignore_broken_pipe;

#[derive(Args)]
pub struct ExplainArguments {
    /// The directory of a run with --trace, or the trace files of one session's hosts
    #[arg(value_name = "DIR", required = true)]
    paths: Vec<PathBuf>,
    /// Explain only the frames that this host received
    #[arg(long, value_name = "NAME")]
    host: Option<String>,
    /// Explain only the frames of this track
    #[arg(long, value_name = "HOST/TRACK")]
    track: Option<String>,
    /// Number of slowest frames to list, and of longest runs of skipped frames
    #[arg(long, default_value_t = 5, value_name = "N")]
    count: usize,
    /// Print the explanation as JSON
    #[arg(long)]
    json: bool,
}

pub(super) fn print_explanation(arguments: ExplainArguments) -> anyhow::Result<ExitCode> {
    let ExplainArguments { paths, host, track, count, json } = arguments;
    let explanation = explain_frames(&paths, &FrameFilter { host, track, count })?;
    let text =
        if json { serde_json::to_string_pretty(&explanation)? } else { explanation.to_string() };
    ignore_broken_pipe(writeln!(io::stdout(), "{}", text.trim_end()))?;
    Ok(ExitCode::SUCCESS)
}
