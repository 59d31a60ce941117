//! The `trackmesh lab` commands for nodes on separate machines.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use clap::{Args, Subcommand};
use trackmesh_checker::{Event, Fault, FaultScope, Process, Recording};
use trackmesh_client::{DirectorClient, HostClient};
use trackmesh_lab::cluster::Node;
use trackmesh_lab::distributed::{
    Player, SupervisedNode, find_host, list_manual_conditions, serve_reference_clock,
};
use trackmesh_lab::workload::Workload;
use trackmesh_protocol::validation::validate_range;
use trackmesh_support::read_secret_file;

use super::recording::write_criteria;
use super::start_time::StartTimeArguments;
use super::{WorkloadArguments, print_brief_progress};

#[derive(Subcommand)]
pub enum DistributedCommand {
    /// Separate machines: serve the reference clock
    Clock {
        /// UDP address to bind
        #[arg(long, value_name = "ADDRESS")]
        listen: SocketAddr,
    },
    /// Separate machines: print the next start time that is announced, and exit at that time
    WaitForStart {
        /// Address of `trackmesh lab clock`
        #[arg(long, value_name = "HOST:PORT")]
        reference: String,
    },
    /// Separate machines: create a scenario's sessions and invitations
    Prepare {
        #[command(flatten)]
        player: PlayerArguments,
        #[command(flatten)]
        directors: DirectorArguments,
        /// Directory for one HOST.invitation file per host
        #[arg(long, value_name = "DIR")]
        invitation_directory: PathBuf,
    },
    /// Separate machines: run one node, apply its faults and record its resource usage
    Supervise(SuperviseArguments),
    /// Separate machines: submit and record a scenario's changes and edit commands
    PlayCrew {
        #[command(flatten)]
        play: PlayArguments,
        #[command(flatten)]
        directors: DirectorArguments,
    },
    /// Separate machines: publish and record the frames of this machine's hosts
    PlayHosts {
        #[command(flatten)]
        play: PlayArguments,
        /// A host of the scenario and its local API; repeatable
        #[arg(long, required = true, num_args = 3, value_names = ["NAME", "API_URL", "TOKEN_FILE"])]
        host: Vec<String>,
    },
    /// Separate machines: add a fault that you applied to the recording
    RecordFault(FaultArguments),
}

#[derive(Args)]
pub struct PlayerArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Address of `trackmesh lab clock`
    #[arg(long, value_name = "HOST:PORT")]
    reference: String,
    /// Directory for this machine's recording
    #[arg(long, value_name = "DIR")]
    record: PathBuf,
}

#[derive(Args)]
pub struct PlayArguments {
    #[command(flatten)]
    player: PlayerArguments,
    #[command(flatten)]
    start_time: StartTimeArguments,
}

#[derive(Args)]
pub struct DirectorArguments {
    /// URLs of the director replicas; repeatable or separated by commas
    #[arg(long, required = true, value_name = "URL", value_delimiter = ',')]
    pub(super) director: Vec<String>,
    /// File that contains the administrator token
    #[arg(long, value_name = "FILE")]
    pub(super) token_file: PathBuf,
}

#[derive(Args)]
pub struct SuperviseArguments {
    #[command(flatten)]
    play: PlayArguments,
    #[command(flatten)]
    directors: DirectorArguments,
    /// The host of the scenario that COMMAND runs
    #[arg(long, value_name = "NAME", required_unless_present = "replica")]
    host: Option<String>,
    /// The replica that COMMAND runs, as its index in --director, from 0
    #[arg(long, value_name = "N", conflicts_with = "host")]
    replica: Option<usize>,
    /// A file that counts the host's IP bytes, such as /sys/class/net/NAME/statistics/tx_bytes
    #[arg(long, value_name = "FILE", conflicts_with = "replica")]
    sent_bytes_file: Option<PathBuf>,
    /// The replica's data directory, which director_disk_loss and director_disk_rollback delete
    #[arg(long, value_name = "DIR", conflicts_with = "host")]
    disposable_data_directory: Option<PathBuf>,
    /// The node's command line
    #[arg(last = true, required = true)]
    command: Vec<String>,
}

#[derive(Args)]
pub struct FaultArguments {
    #[command(flatten)]
    workload: WorkloadArguments,
    /// Directory of the recording
    #[arg(long, value_name = "DIR")]
    record: PathBuf,
    /// Number of the fault within the run, from 0; repeating a number replaces that fault
    #[arg(long)]
    index: u16,
    /// The host that failed
    #[arg(long, value_name = "NAME", required_unless_present = "directors")]
    host: Option<String>,
    /// One or more director replicas failed
    #[arg(long, conflicts_with = "host")]
    directors: bool,
    /// When the fault started, on the reference clock
    #[arg(long = "start-at", value_name = "UNIX_SECONDS", value_parser = parse_unix_time_us)]
    start_at_us: i64,
    /// When the node ran again, if it did
    #[arg(long = "end-at", value_name = "UNIX_SECONDS", value_parser = parse_unix_time_us)]
    end_at_us: Option<i64>,
}

pub(super) fn parse_unix_time_us(text: &str) -> anyhow::Result<i64> {
    let seconds = text.trim().parse().ok().filter(|seconds: &f64| (0.0..1e10).contains(seconds));
    Ok((seconds.context("expected seconds since 1970, as `date +%s` prints")? * 1e6) as i64)
}

impl PlayerArguments {
    async fn connect_player<'a>(&'a self, workload: &'a Workload) -> anyhow::Result<Player<'a>> {
        Player::connect(workload, &self.reference, &self.record, print_brief_progress).await
    }
}

impl PlayArguments {
    async fn wait_for_start_time(&self) -> anyhow::Result<i64> {
        self.start_time.wait_for_start_time(&self.player.reference).await
    }
}

impl DirectorArguments {
    fn create_client(&self) -> anyhow::Result<DirectorClient> {
        Ok(DirectorClient::new(&self.director, read_secret_file(&self.token_file)?)?)
    }

    /// Returns a client of each replica alone.
    fn create_replica_clients(&self) -> anyhow::Result<Vec<DirectorClient>> {
        let token = read_secret_file(&self.token_file)?;
        self.director.iter().map(|url| Ok(DirectorClient::new([url], token.clone())?)).collect()
    }
}

#[tokio::main]
pub(super) async fn run_command(command: DistributedCommand) -> anyhow::Result<ExitCode> {
    match command {
        DistributedCommand::Clock { listen } => {
            let socket = tokio::net::UdpSocket::bind(listen).await;
            let socket =
                socket.with_context(|| format!("cannot listen on UDP address {listen}"))?;
            eprintln!("serving the reference clock on {}", socket.local_addr()?);
            serve_reference_clock(socket).await?;
        }
        DistributedCommand::WaitForStart { reference } => {
            let start_at_us = trackmesh_lab::distributed::wait_for_announced_start(&reference);
            println!("{:.6}", start_at_us.await? as f64 / 1e6);
            trackmesh_lab::distributed::sleep_until_announced_start(&reference).await?
        }
        DistributedCommand::Prepare { player, directors, invitation_directory } => {
            let (workload, client) = (player.workload.load_workload()?, directors.create_client()?);
            write_criteria(&player.record, &workload.criteria)?;
            for condition in list_manual_conditions(&workload) {
                eprintln!("note: `lab supervise` does not apply {condition}");
            }
            let player = player.connect_player(&workload).await?;
            player.prepare_sessions(&client, &invitation_directory).await?;
        }
        DistributedCommand::Supervise(arguments) => supervise_node(arguments).await?,
        DistributedCommand::PlayCrew { play, directors } => {
            let workload = play.player.workload.load_workload()?;
            let player = play.player.connect_player(&workload).await?;
            let client = directors.create_client()?;
            player.play_crew(&client, play.start_time.wait_for_explicit_time().await?).await?;
        }
        DistributedCommand::PlayHosts { play, host } => {
            let workload = play.player.workload.load_workload()?;
            let mut hosts = Vec::new();
            for [name, api_url, token_file] in host.as_chunks().0 {
                let client = HostClient::new(api_url, read_secret_file(token_file.as_ref())?)?;
                hosts.push((find_host(&workload, name)?, client));
            }
            let player = play.player.connect_player(&workload).await?;
            player.play_hosts(&hosts, play.wait_for_start_time()).await?;
        }
        DistributedCommand::RecordFault(arguments) => record_fault(arguments)?,
    }
    Ok(ExitCode::SUCCESS)
}

async fn supervise_node(arguments: SuperviseArguments) -> anyhow::Result<()> {
    let SuperviseArguments { play, directors, sent_bytes_file, command, .. } = arguments;
    let workload = play.player.workload.load_workload()?;
    let (process, name) = match arguments.host {
        Some(name) => (Process::Host(find_host(&workload, &name)?), format!("daemon-{name}")),
        None => {
            let replica = arguments.replica.context("--replica is missing")?;
            validate_range("replica", replica, 0..=directors.director.len() - 1)?;
            (Process::Director(replica as u32), format!("replica-{replica}"))
        }
    };
    let node = Node::new(&name, command, &play.player.record);
    let (client, replica_clients) =
        (directors.create_client()?, directors.create_replica_clients()?);
    let data_directory = arguments.disposable_data_directory;
    let supervised =
        SupervisedNode { node, process, client, replica_clients, data_directory, sent_bytes_file };
    let player = play.player.connect_player(&workload).await?;
    player.supervise_node(supervised, play.wait_for_start_time()).await
}

fn record_fault(arguments: FaultArguments) -> anyhow::Result<()> {
    let FaultArguments { start_at_us, end_at_us, .. } = arguments;
    let workload = arguments.workload.load_workload()?;
    let (scope, victim) = match &arguments.host {
        Some(name) => (FaultScope::Host(find_host(&workload, name)?), name.as_str()),
        None => (FaultScope::Director, "director replicas"),
    };
    let (fault, description) = (arguments.index.into(), format!("failure of {victim}"));
    let mut recording = Recording::default();
    recording.push(start_at_us, Event::FaultStarted(Box::new(Fault { fault, description, scope })));
    if let Some(end_at_us) = end_at_us {
        ensure!(
            end_at_us >= start_at_us,
            "end_at_us={end_at_us} precedes start_at_us={start_at_us}"
        );
        recording.push(end_at_us, Event::FaultEnded { fault });
    }
    Ok(recording.write(&arguments.record, &format!("fault-{fault}"))?)
}
