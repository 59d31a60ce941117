//! `trackmesh up`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use clap::Args;
use clap::builder::{PossibleValuesParser, RangedU64ValueParser, TypedValueParser};
use trackmesh_lab::cluster::{IdleCluster, IdleClusterOptions};
use trackmesh_protocol::limits::MAX_HOSTS_PER_SESSION;
use trackmesh_protocol::units::parse_bitrate;

const REAP_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Args)]
pub struct UpArguments {
    /// Number of hosts
    #[arg(long, default_value_t = 4, value_name = "N")]
    #[arg(value_parser = RangedU64ValueParser::<usize>::from(1..=MAX_HOSTS_PER_SESSION as u64))]
    hosts: usize,
    /// Number of director replicas
    #[arg(long, default_value_t = 3, value_name = "N")]
    #[arg(value_parser = PossibleValuesParser::new(["1", "3", "5"]).try_map(|text| text.parse::<usize>()))]
    directors: usize,
    /// Directory for cluster.json and the nodes' data and logs
    #[arg(long)]
    directory: PathBuf,
    /// Name of the session
    #[arg(long, default_value = "show")]
    session: String,
    /// Uplink limit of each host
    #[arg(long, default_value = "25Mbps", value_parser = parse_bitrate, value_name = "BITRATE")]
    uplink_limit: u64,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_cluster(arguments: UpArguments) -> anyhow::Result<ExitCode> {
    tokio::select! {
        () = trackmesh_support::wait_for_shutdown_signal()? => Ok(ExitCode::SUCCESS),
        result = supervise_cluster(arguments) => result,
    }
}

async fn supervise_cluster(arguments: UpArguments) -> anyhow::Result<ExitCode> {
    let options = IdleClusterOptions {
        executable: std::env::current_exe()?,
        directory: arguments.directory,
        session: arguments.session,
        director_count: arguments.directors,
        host_count: arguments.hosts,
        uplink_limit_bps: arguments.uplink_limit,
    };
    let mut cluster = IdleCluster::start(options).await?;
    let description = cluster.describe_nodes();
    for (index, director) in description.directors.iter().enumerate() {
        eprintln!("director-{index}  {}", director.api_url);
    }
    for host in &description.hosts {
        eprintln!("{:10}  {}", host.name, host.api_url);
    }
    eprintln!("Crew console: {}", cluster.directors.format_console_url());
    eprintln!(
        "Session {:?} is ready. Tokens and log files are listed in {}. Press Ctrl-C to stop.",
        description.session,
        cluster.description_path.display()
    );
    loop {
        tokio::time::sleep(REAP_INTERVAL).await;
        cluster.reap_exited_nodes();
    }
}
