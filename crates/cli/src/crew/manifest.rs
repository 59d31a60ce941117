//! `trackmesh manifest`: reading and changing the manifest.

mod format;

use std::path::PathBuf;
use std::process::ExitCode;

use clap::{Args, Subcommand};
use serde::Serialize;
use trackmesh_client::ClientError;
use trackmesh_protocol::api::{ChangeRequest, ChangeResponse, Problem};
use trackmesh_protocol::operation::Operation;

pub use self::format::summarize_change;
use self::format::{
    format_change, format_history, format_manifest, format_operation, format_operations,
};
use super::connection::Connection;
use super::show_file::{DiffOptions, ShowDiff, ShowFile};

#[derive(Args)]
pub struct ManifestArguments {
    #[command(subcommand)]
    command: Option<ManifestCommand>,
}

#[derive(Subcommand)]
enum ManifestCommand {
    /// Print the manifest (default)
    Show,
    /// Print the manifest as a show file
    Export,
    /// List the operations that `apply` would save
    Diff(ShowFileArguments),
    /// Make the manifest match a show file, in one change
    Apply {
        #[command(flatten)]
        show: ShowFileArguments,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Put the subscriptions and layouts of a scene into effect
    Take {
        scene: String,
        #[command(flatten)]
        options: ChangeOptions,
    },
    /// Subscribe a host to tracks
    Subscribe {
        #[command(flatten)]
        subscriptions: SubscriptionArguments,
        /// Under overload, lower values are shed first
        #[arg(long, default_value_t = 0, allow_negative_numbers = true)]
        priority: i32,
        /// Deliver the tracks without mixing them
        #[arg(long)]
        standby: bool,
    },
    /// Unsubscribe a host from tracks
    Unsubscribe(SubscriptionArguments),
    /// List the latest saved changes
    History {
        /// List the changes that follow this version
        #[arg(long, value_name = "VERSION")]
        after_version: Option<u64>,
        /// The maximum number of changes
        #[arg(long, default_value_t = 20)]
        limit: usize,
    },
}

#[derive(Args)]
struct ShowFileArguments {
    /// A TOML show file
    file: PathBuf,
    #[command(flatten)]
    options: DiffOptions,
}

#[derive(Args)]
struct SubscriptionArguments {
    /// The subscriber
    host: String,
    #[arg(required = true, value_name = "HOST/TRACK")]
    tracks: Vec<String>,
    #[command(flatten)]
    options: ChangeOptions,
}

#[derive(Args)]
struct ChangeOptions {
    /// Report what would fit, and save nothing
    #[arg(long)]
    dry_run: bool,
    /// Refuse the change unless the manifest has this version
    #[arg(long, value_name = "VERSION")]
    expected_version: Option<u64>,
}

#[derive(Serialize)]
struct ChangeReport {
    operations: Vec<Operation>,
    #[serde(flatten)]
    response: ChangeResponse,
}

pub async fn run_manifest_command(
    connection: &Connection,
    arguments: ManifestArguments,
) -> anyhow::Result<ExitCode> {
    let Connection { client, output, .. } = connection;
    let session = &connection.resolve_session().await?;
    let (operations, options) = match arguments.command.unwrap_or(ManifestCommand::Show) {
        ManifestCommand::Show => {
            return output.print_result(&client.get_manifest(session).await?, format_manifest);
        }
        ManifestCommand::Export => {
            let show = ShowFile::from(client.get_manifest(session).await?);
            let text = toml::to_string(&show)?;
            return output.print_result(&show, |_| text);
        }
        ManifestCommand::History { after_version, limit } => {
            let history = client.get_history(session, after_version, limit).await?;
            return output.print_result(&history, format_history);
        }
        ManifestCommand::Diff(show) => {
            let (version, operations) = show.compute_diff(connection, session).await?;
            let change = ChangeRequest { operations, expected_version: Some(version) };
            return output.print_result(&change, |change| format_operations(&change.operations));
        }
        ManifestCommand::Apply { show, mut options } => {
            let (version, operations) = show.compute_diff(connection, session).await?;
            // The operations are valid only for the version with which the file was compared.
            let expected_version = *options.expected_version.get_or_insert(version);
            anyhow::ensure!(
                expected_version == version,
                "expected_version={expected_version} differs from the current version={version}"
            );
            if operations.is_empty() && !options.dry_run {
                let response = ChangeResponse { version, ..ChangeResponse::default() };
                return output.print_result(&ChangeReport { operations, response }, format_change);
            }
            (operations, options)
        }
        ManifestCommand::Take { scene, options } => {
            (vec![Operation::TakeScene { name: scene }], options)
        }
        ManifestCommand::Subscribe { subscriptions, priority, standby } => {
            let SubscriptionArguments { host, tracks, options } = subscriptions;
            let subscribe =
                |track| Operation::Subscribe { host: host.clone(), track, priority, standby };
            (tracks.into_iter().map(subscribe).collect(), options)
        }
        ManifestCommand::Unsubscribe(SubscriptionArguments { host, tracks, options }) => {
            let unsubscribe = |track| Operation::Unsubscribe { host: host.clone(), track };
            (tracks.into_iter().map(unsubscribe).collect(), options)
        }
    };
    output.print_result(
        &submit_change(connection, session, operations, options).await?,
        format_change,
    )
}

impl ShowFileArguments {
    /// Returns the manifest's version and the operations that make it match the file.
    async fn compute_diff(
        &self,
        connection: &Connection,
        session: &str,
    ) -> anyhow::Result<(u64, Vec<Operation>)> {
        let show = ShowFile::read_file(&self.file)?;
        let manifest = connection.client.get_manifest(session).await?;
        let version = manifest.version;
        let ShowDiff { operations, hosts_on_scene } =
            ShowFile::from(manifest).compute_diff(show, self.options)?;
        if !hosts_on_scene.is_empty() {
            eprintln!(
                "hosts={hosts_on_scene:?} show a scene, and keep its subscriptions and layouts; \
                 pass --leave-scene to apply those in the file"
            );
        }
        Ok((version, operations))
    }
}

async fn submit_change(
    connection: &Connection,
    session: &str,
    operations: Vec<Operation>,
    options: ChangeOptions,
) -> anyhow::Result<ChangeReport> {
    let change = ChangeRequest { operations, expected_version: options.expected_version };
    let result = if options.dry_run {
        connection.client.preview_change(session, &change).await
    } else {
        connection.client.submit_change(session, &change).await
    };
    match result {
        Ok(response) => Ok(ChangeReport { operations: change.operations, response }),
        Err(error @ ClientError::Problem(Problem { operation_index: Some(index), .. }))
            if index < change.operations.len() =>
        {
            let operation = format_operation(&change.operations[index]);
            Err(anyhow::Error::new(error)
                .context(format!("nothing was saved: cannot {}", operation.escape_debug())))
        }
        Err(error) => Err(error.into()),
    }
}
