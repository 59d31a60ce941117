//! The start time of a command that runs before that time is chosen.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use trackmesh_lab::distributed::wait_for_announced_start;

use super::distributed::parse_unix_time_us;

const FILE_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct StartTimeArguments {
    /// Time of the first frame on the reference clock; the same on all machines [default: the
    /// time that `lab play-crew` announces once all hosts have joined]
    #[arg(long = "start-at", value_name = "UNIX_SECONDS", value_parser = parse_unix_time_us)]
    start_at_us: Option<i64>,
    /// Read the value of --start-at from this file once it exists; create it by renaming
    #[arg(long, value_name = "FILE", conflicts_with = "start_at_us")]
    start_at_file: Option<PathBuf>,
}

impl StartTimeArguments {
    /// `reference` is the address of `trackmesh lab clock`.
    pub(super) async fn wait_for_start_time(&self, reference: &str) -> anyhow::Result<i64> {
        match self.wait_for_explicit_time().await? {
            Some(start_at_us) => Ok(start_at_us),
            None => {
                eprintln!("waiting for `trackmesh lab play-crew` to announce the start time");
                wait_for_announced_start(reference).await
            }
        }
    }

    /// Returns `None` if neither option is given.
    pub(super) async fn wait_for_explicit_time(&self) -> anyhow::Result<Option<i64>> {
        let Some(path) = &self.start_at_file else { return Ok(self.start_at_us) };
        while !path.exists() {
            tokio::time::sleep(FILE_POLL_INTERVAL).await;
        }
        parse_unix_time_us(&trackmesh_support::read_text_file(path)?)
            .map(Some)
            .with_context(|| format!("invalid start_at_file={path:?}"))
    }
}
