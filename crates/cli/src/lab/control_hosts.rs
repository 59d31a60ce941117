//! `trackmesh lab play-control-hosts`.

use std::path::PathBuf;

use clap::Args;
use trackmesh_lab::control_hosts::{Roster, Shard};
use trackmesh_lab::distributed::play_control_hosts;

use super::start_time::StartTimeArguments;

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
    #[command(flatten)]
    start_time: StartTimeArguments,
}

impl ControlHostArguments {
    #[tokio::main(flavor = "current_thread")]
    pub(super) async fn play_hosts(&self) -> anyhow::Result<()> {
        let shard = Shard::new(self.shard_index, self.shard_count)?;
        let mut roster = Roster::read_file(&self.roster_file)?;
        roster.director_urls.clone_from(&self.director);
        let start_at_us = self.start_time.wait_for_start_time(&self.reference);
        play_control_hosts(roster, shard, &self.reference, &self.record, start_at_us).await
    }
}
