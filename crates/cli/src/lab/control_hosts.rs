//! `trackmesh lab play-control-hosts`.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use clap::Args;
use trackmesh_lab::control_hosts::{Roster, Shard};
use trackmesh_lab::distributed::play_control_hosts;

use super::distributed::parse_unix_time_us;

const FILE_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct ControlHostArguments {
    /// The control-hosts.roster file that `trackmesh lab prepare` wrote
    #[arg(long, value_name = "FILE")]
    roster_file: PathBuf,
    /// Run the hosts whose index is this number modulo --shard-count
    #[arg(long, default_value_t = 0, value_name = "N")]
    shard_index: u32,
    /// Number of processes that share the roster
    #[arg(long, default_value_t = 1, value_name = "N")]
    shard_count: u32,
    /// URLs of the director replicas, separated by commas [default: those in the invitations]
    #[arg(long, value_name = "URL", value_delimiter = ',')]
    director: Vec<String>,
    /// Address of `trackmesh lab clock`
    #[arg(long, value_name = "HOST:PORT")]
    reference: String,
    /// Directory for this machine's recording
    #[arg(long, value_name = "DIR")]
    record: PathBuf,
    /// Time of the first frame on the reference clock; the same on all machines
    #[arg(long = "start-at", value_name = "UNIX_SECONDS", value_parser = parse_unix_time_us)]
    #[arg(required_unless_present = "start_at_file")]
    start_at_us: Option<i64>,
    /// Read the value of --start-at from this file once it exists; create it by renaming
    #[arg(long, value_name = "FILE", conflicts_with = "start_at_us")]
    start_at_file: Option<PathBuf>,
}

impl ControlHostArguments {
    #[tokio::main(flavor = "current_thread")]
    pub(super) async fn play_hosts(&self) -> anyhow::Result<()> {
        let shard = Shard::new(self.shard_index, self.shard_count)?;
        let mut roster = Roster::read_file(&self.roster_file)?;
        roster.director_urls.clone_from(&self.director);
        let start_at_us = self.wait_for_start_time();
        play_control_hosts(roster, shard, &self.reference, &self.record, start_at_us).await
    }

    async fn wait_for_start_time(&self) -> anyhow::Result<i64> {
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
