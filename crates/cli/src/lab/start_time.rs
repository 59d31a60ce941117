//! The start time of a command that runs before that time is chosen.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Args;

use super::distributed::parse_unix_time_us;

const FILE_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct StartTimeArguments {
    /// Time of the first frame on the reference clock; the same on all machines
    #[arg(long = "start-at", value_name = "UNIX_SECONDS", value_parser = parse_unix_time_us)]
    #[arg(required_unless_present = "start_at_file")]
    start_at_us: Option<i64>,
    /// Read the value of --start-at from this file once it exists; create it by renaming
    #[arg(long, value_name = "FILE", conflicts_with = "start_at_us")]
    start_at_file: Option<PathBuf>,
}

impl StartTimeArguments {
    pub(super) async fn wait_for_start_time(&self) -> anyhow::Result<i64> {
        let Some(path) = &self.start_at_file else {
            return self.start_at_us.context("--start-at is missing");
        };
        while !path.exists() {
            tokio::time::sleep(FILE_POLL_INTERVAL).await;
        }
        parse_unix_time_us(&trackmesh_support::read_text_file(path)?)
            .with_context(|| format!("invalid start_at_file={path:?}"))
    }
}
