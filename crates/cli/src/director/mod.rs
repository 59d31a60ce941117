//! `trackmesh director`: runs a replica, or operates on the replica group.

mod members;
mod restore;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Subcommand};
use trackmesh_director::backup::{
    Backup, read_backup_file, read_data_directory, write_backup_file,
};
use trackmesh_director::group::{GroupFile, NewGroup, parse_replica_address};
use trackmesh_director::operator::OperatorClient;
use trackmesh_director::platform::Platform;
use trackmesh_director::server::ServerConfig;
use trackmesh_director::{DirectorState, run_director};
use trackmesh_support::wait_for_shutdown_signal;

#[derive(Args)]
#[command(
    args_conflicts_with_subcommands = true,
    subcommand_negates_reqs = true,
    arg_required_else_help = true
)]
pub struct DirectorArguments {
    #[command(subcommand)]
    command: Option<DirectorCommand>,
    /// The file that `trackmesh director init` wrote.
    // In `replica`, its environment variable would make subcommands require the other fields.
    #[arg(long, env = "TRACKMESH_GROUP_FILE", value_name = "FILE", required = true)]
    group_file: Option<PathBuf>,
    #[command(flatten)]
    replica: Option<ReplicaArguments>,
}

#[derive(Args)]
struct ReplicaArguments {
    /// This replica's log and snapshot; created if missing.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// The TCP address for replicas, hosts and the crew.
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// Where the other replicas reach this one [default: --listen].
    #[arg(long, value_name = "HOST:PORT", value_parser = parse_replica_address)]
    advertise: Option<String>,
}

#[derive(Subcommand)]
enum DirectorCommand {
    /// Create a group: its group file, administrator token and initial state.
    Init(NewGroupArguments),
    /// Create a new group whose initial state is a backup.
    Restore {
        #[arg(long, value_name = "FILE")]
        backup_file: PathBuf,
        /// A backup of the latest state that any replica still holds. Its tokens and invitations
        /// replace those of the restored backup, so that no revocation is undone.
        #[arg(long, value_name = "FILE")]
        latest_backup_file: Option<PathBuf>,
        #[command(flatten)]
        new_group: NewGroupArguments,
    },
    /// List the credentials that a restore or a rollback has suspended, and release them with --yes.
    ConfirmRestore {
        #[command(flatten)]
        group: GroupArguments,
        /// The administrator token.
        #[arg(long, value_name = "FILE")]
        token_file: PathBuf,
        /// State that the listed credentials are valid, and that no host is running cut off.
        #[arg(long)]
        yes: bool,
    },
    /// Write the state of the group to a file.
    Backup {
        #[command(flatten)]
        group: GroupArguments,
        #[arg(long, value_name = "FILE")]
        backup_file: PathBuf,
        /// Read the data of this stopped replica, for when the group has no majority.
        #[arg(long, value_name = "DIRECTORY")]
        data_directory: Option<PathBuf>,
    },
    /// Print the replicas' URLs with the pin of their TLS key, for `--director`.
    Urls(GroupArguments),
    /// Show the role and log position of each replica. Exit status 1 if there is no leader.
    Members {
        #[command(flatten)]
        group: GroupArguments,
        /// Print JSON.
        #[arg(long)]
        json: bool,
    },
    /// Make a running replica a voter, after it has caught up.
    AddReplica {
        #[command(flatten)]
        target: TargetArguments,
        /// Remove this member in the same change.
        #[arg(long, value_name = "HOST:PORT", value_parser = parse_replica_address)]
        replace: Option<String>,
    },
    /// Remove a member from the group.
    RemoveReplica(TargetArguments),
    /// Let a starting replica proceed without the replicas that do not answer.
    ///
    /// Use it only if that replica's disk was not rolled back or restored from an image;
    /// otherwise saved changes can be lost. It applies to the current start only.
    TrustDisk(TargetArguments),
}

#[derive(Args)]
struct NewGroupArguments {
    /// Where to write the group file. It holds the group key; copy it to every replica.
    #[arg(long, env = "TRACKMESH_GROUP_FILE", value_name = "FILE")]
    group_file: PathBuf,
    /// The administrator token; created if missing.
    #[arg(long, value_name = "FILE")]
    token_file: PathBuf,
    /// The data directory of any one of the replicas, which receives the initial state.
    #[arg(long, value_name = "DIRECTORY")]
    data_directory: PathBuf,
    /// The advertised address of a replica; repeat it for each replica.
    #[arg(long = "replica", required = true, value_name = "HOST:PORT", value_delimiter = ',')]
    replicas: Vec<String>,
}

impl From<NewGroupArguments> for NewGroup {
    fn from(arguments: NewGroupArguments) -> Self {
        let NewGroupArguments { group_file, token_file, data_directory, replicas } = arguments;
        Self { group_file, token_file, data_directory, replicas }
    }
}

#[derive(Args)]
struct GroupArguments {
    /// The file that `trackmesh director init` wrote.
    #[arg(long, env = "TRACKMESH_GROUP_FILE", value_name = "FILE")]
    group_file: PathBuf,
}

impl GroupArguments {
    fn create_client(&self) -> anyhow::Result<OperatorClient> {
        OperatorClient::new(&GroupFile::read_file(&self.group_file)?)
    }
}

#[derive(Args)]
struct TargetArguments {
    #[command(flatten)]
    group: GroupArguments,
    /// The advertised address of the replica.
    #[arg(value_name = "HOST:PORT", value_parser = parse_replica_address)]
    address: String,
}

impl DirectorArguments {
    pub fn run_command(self, platform: &'static dyn Platform) -> anyhow::Result<ExitCode> {
        create_runtime()?.block_on(async {
            match self.command {
                Some(command) => run_operator_command(command).await,
                None => {
                    let group_file = self.group_file.context("--group-file is required")?;
                    let replica = self.replica.context("--listen is required")?;
                    run_replica(&group_file, replica, platform).await
                }
            }
        })
    }
}

/// `TOKIO_WORKER_THREADS` overrides the number of threads.
fn create_runtime() -> std::io::Result<tokio::runtime::Runtime> {
    /// Carries 25,000 hosts. More threads add wake-ups and allocator heaps.
    const MAX_WORKER_THREADS: usize = 8;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    if std::env::var_os("TOKIO_WORKER_THREADS").is_none() {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        builder.worker_threads(core_count.min(MAX_WORKER_THREADS));
    }
    builder.enable_all().build()
}

async fn run_replica(
    group_file: &Path,
    arguments: ReplicaArguments,
    platform: &'static dyn Platform,
) -> anyhow::Result<ExitCode> {
    let config = ServerConfig {
        group: GroupFile::read_file(group_file)?,
        data_directory: arguments.data_directory,
        listen_address: arguments.listen,
        advertised_address: arguments.advertise,
        platform,
    };
    run_director(&config, wait_for_shutdown_signal()?).await?;
    Ok(ExitCode::SUCCESS)
}

async fn run_operator_command(command: DirectorCommand) -> anyhow::Result<ExitCode> {
    match command {
        DirectorCommand::Init(new_group) => {
            let new_group = NewGroup::from(new_group);
            new_group.create_files(&DirectorState::default())?;
            print_new_group(&new_group);
        }
        DirectorCommand::Restore { backup_file, latest_backup_file, new_group } => {
            let new_group = NewGroup::from(new_group);
            let mut backup: Backup<DirectorState> = read_backup_file(&backup_file)?;
            if let Some(path) = &latest_backup_file {
                merge_latest_backup(&mut backup, path)
                    .with_context(|| format!("cannot use latest_backup_file={path:?}"))?;
            }
            backup.state.mark_restored();
            new_group.restore_backup(backup)?;
            print_new_group(&new_group);
            println!(
                "Its tokens and invitations are suspended until `trackmesh director confirm-restore`."
            );
        }
        DirectorCommand::ConfirmRestore { group, token_file, yes } => {
            return restore::confirm_restore(
                &GroupFile::read_file(&group.group_file)?,
                &token_file,
                yes,
            )
            .await;
        }
        DirectorCommand::Backup { group, backup_file, data_directory } => {
            let group = GroupFile::read_file(&group.group_file)?;
            let state: DirectorState = match data_directory {
                Some(directory) => read_data_directory(&group, &directory)?,
                None => OperatorClient::new(&group)?.fetch_state().await?,
            };
            write_backup_file(&backup_file, &Backup::new(&group, state))?;
            println!("Wrote the backup to {}.", backup_file.display());
        }
        DirectorCommand::Urls(group) => {
            println!(
                "{}",
                GroupFile::read_file(&group.group_file)?.list_director_urls()?.join(",")
            );
        }
        DirectorCommand::Members { group, json } => {
            return members::print_members(&group.create_client()?.fetch_statuses().await, json);
        }
        DirectorCommand::AddReplica { target: TargetArguments { group, address }, replace } => {
            let client = group.create_client()?;
            let has_replaced = client.add_replica(address.clone(), replace.clone()).await?;
            if let Some(replace) = replace.filter(|_| !has_replaced) {
                println!("{replace} is not a member: it was removed before, or it is mistyped.");
            }
            println!("{address} is a voter. Update `replicas` in each copy of the group file.");
        }
        DirectorCommand::RemoveReplica(TargetArguments { group, address }) => {
            group.create_client()?.remove_replica(address.clone()).await?;
            println!("Removed {address}. Stop that replica and delete its data directory.");
        }
        DirectorCommand::TrustDisk(TargetArguments { group, address }) => {
            group.create_client()?.trust_disk(&address).await?;
            println!("{address} proceeds without the replicas that do not answer.");
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn merge_latest_backup(backup: &mut Backup<DirectorState>, path: &Path) -> anyhow::Result<()> {
    let latest: Backup<DirectorState> = read_backup_file(path)?;
    anyhow::ensure!(
        latest.tls.compute_pin()? == backup.tls.compute_pin()?,
        "it belongs to another group than backup_file"
    );
    Ok(backup.state.merge_latest_backup(&latest.state)?)
}

fn print_new_group(new_group: &NewGroup) {
    println!(
        "Group file: {}\nAdministrator token: {}\nInitial state: {}\n\
         The group forms once all its replicas run, one of them on that data directory.",
        new_group.group_file.display(),
        new_group.token_file.display(),
        new_group.data_directory.display(),
    );
}
