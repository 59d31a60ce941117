//! `trackmesh manifest`: reading and changing the manifest.

mod derived_change;
mod format;
mod scene_previews;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::bail;
use clap::{Args, Subcommand};
use serde::Serialize;
use serde::de::DeserializeOwned;
use trackmesh_client::ClientError;
use trackmesh_protocol::api::{ChangeRequest, ChangeResponse, ManifestView, Problem};
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::keyword::deserialize_keyword;
use trackmesh_protocol::manifest::{Bus, Quality};
use trackmesh_protocol::name::find_spelling;
use trackmesh_protocol::operation::Operation;

pub(super) use self::derived_change::submit_derived_change;
pub(super) use self::format::format_change;
pub use self::format::summarize_change;
use self::format::{format_history, format_manifest, format_operation, format_operations};
use self::scene_previews::ScenePreviews;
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
    Export {
        /// List every host with all that it has, instead of groups and shared layouts
        #[arg(long)]
        expanded: bool,
    },
    /// List the operations that `apply` would save
    Diff(ShowFileArguments),
    /// Make the manifest match a show file, in one change
    Apply {
        #[command(flatten)]
        show: ShowFileArguments,
        /// Also remove or replace tracks that have uncleared edits, which ends those edits
        #[arg(long)]
        end_edits: bool,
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
        #[command(flatten)]
        settings: SubscriptionSettings,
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
struct SubscriptionSettings {
    /// Under overload, lower values are shed first [default: the current value, or 0]
    #[arg(long, allow_negative_numbers = true)]
    priority: Option<i32>,
    /// Deliver the tracks without mixing them [default: the current value if only --priority or
    /// --quality is given]
    #[arg(long)]
    standby: bool,
    /// `slot` for the rendition that covers the host's slot, or `source` [default: the current
    /// value, or slot]
    #[arg(long, value_parser = parse_keyword::<Quality>)]
    quality: Option<Quality>,
    /// `program`, or `monitor` for the host's headphones only [default: the current value, or program]
    #[arg(long, value_parser = parse_keyword::<Bus>)]
    bus: Option<Bus>,
}

#[derive(Clone, Copy, Default, Args)]
pub(super) struct ChangeOptions {
    /// Report what would fit, and save nothing
    #[arg(long)]
    dry_run: bool,
    /// Refuse the change unless the manifest has this version
    #[arg(long, value_name = "VERSION")]
    expected_version: Option<u64>,
}

#[derive(Serialize)]
pub(super) struct ChangeReport {
    /// Empty if `is_repeat`.
    operations: Vec<Operation>,
    /// Whether `response` is the result of an earlier attempt.
    #[serde(skip)]
    is_repeat: bool,
    #[serde(skip)]
    is_dry_run: bool,
    #[serde(flatten)]
    response: ChangeResponse,
    /// Only the dry run of a show file has any.
    #[serde(flatten)]
    scenes: ScenePreviews,
}

impl ChangeReport {
    pub fn is_empty(&self) -> bool {
        self.operations.is_empty() && !self.is_repeat
    }

    /// Recognizes the result of an earlier attempt. This attempt has read `version`.
    fn compare_with_version(self, version: u64) -> Self {
        // Versions increase, so a change of this attempt would have a later one.
        let is_repeat = self.response.version < version + u64::from(!self.operations.is_empty());
        if self.is_dry_run || !is_repeat && !self.operations.is_empty() {
            return self;
        }
        let response = ChangeResponse { version: self.response.version, ..Default::default() };
        Self { operations: Vec::new(), is_repeat, response, ..self }
    }
}

pub async fn run_manifest_command(
    connection: &Connection,
    arguments: ManifestArguments,
) -> anyhow::Result<ExitCode> {
    let Connection { client, output, .. } = connection;
    let session = &connection.resolve_session().await?;
    let (change, options) = match arguments.command.unwrap_or(ManifestCommand::Show) {
        ManifestCommand::Show => {
            return output.print_result(&client.get_manifest(session).await?, format_manifest);
        }
        ManifestCommand::Export { expanded } => {
            let show = ShowFile::from(client.get_manifest(session).await?);
            let text = show.format_text(!expanded)?;
            return output.print_result(&show, |_| text);
        }
        ManifestCommand::History { after_version, limit } => {
            let history = client.get_history(session, after_version, limit).await?;
            return output.print_result(&history, format_history);
        }
        ManifestCommand::Diff(arguments) => {
            let show = ShowFile::read_file(&arguments.file)?;
            let (version, operations) =
                arguments.compute_diff(connection, session, show, None).await?;
            let change = ChangeRequest {
                operations,
                expected_version: Some(version),
                ..ChangeRequest::default()
            };
            return output.print_result(&change, |change| format_operations(&change.operations));
        }
        ManifestCommand::Apply { show, end_edits, options } => {
            let report = apply_show_file(connection, session, show, end_edits, options).await?;
            return output.print_result(&report, format_change);
        }
        ManifestCommand::Take { scene, options } => {
            (vec![Operation::TakeScene { name: scene }].into(), options)
        }
        ManifestCommand::Subscribe { subscriptions, settings } => {
            let report = subscribe_host(connection, session, subscriptions, settings).await?;
            return output.print_result(&report, format_change);
        }
        ManifestCommand::Unsubscribe(SubscriptionArguments { host, tracks, options }) => {
            let unsubscribe = |track| Operation::Unsubscribe { host: host.clone(), track };
            (Vec::from_iter(tracks.into_iter().map(unsubscribe)).into(), options)
        }
    };
    let change = ChangeRequest { expected_version: options.expected_version, ..change };
    let report = submit_change(connection, session, change, options.dry_run).await?;
    output.print_result(&report, format_change)
}

fn parse_keyword<T: DeserializeOwned>(text: &str) -> Result<T, serde_json::Error> {
    deserialize_keyword(serde_json::Value::from(text))
}

async fn subscribe_host(
    connection: &Connection,
    session: &str,
    SubscriptionArguments { host, tracks, options }: SubscriptionArguments,
    SubscriptionSettings { priority, standby, quality, bus }: SubscriptionSettings,
) -> anyhow::Result<ChangeReport> {
    let keeps_standby = (priority.is_some() || quality.is_some()) && bus.is_none();
    let arguments = ("subscribe", &host, &tracks, priority, standby, quality, bus);
    let mut saved_operations = Vec::new();
    let derive_change = |manifest: &ManifestView| {
        let stored_host = find_spelling(&host, manifest.hosts.iter().map(|view| &*view.host));
        let spell_track = |track| find_spelling(track, manifest.tracks.iter().map(|it| &*it.track));
        let pairs = tracks.iter().map(|track| (stored_host, spell_track(track)));
        let expected_subscriptions = manifest.describe_subscriptions(pairs);
        let build_operation = |index: usize, keeps_priority: bool| {
            let (track, previous) = (&tracks[index], expected_subscriptions[index].settings);
            let previous_priority = previous.filter(|_| keeps_priority).map(|it| it.priority);
            Operation::Subscribe {
                host: host.clone(),
                track: track.clone(),
                priority: priority.or(previous_priority).unwrap_or(0),
                standby: standby || keeps_standby && previous.is_some_and(|entry| entry.standby),
                quality: quality.or(previous.map(|entry| entry.quality)).unwrap_or_default(),
                bus,
            }
        };
        saved_operations = (0..tracks.len()).map(|index| build_operation(index, true)).collect();
        Ok(ChangeRequest {
            operations: (0..tracks.len()).map(|index| build_operation(index, false)).collect(),
            expected_subscriptions,
            keep_priorities: priority.is_none(),
            ..ChangeRequest::default()
        })
    };
    let mut report =
        submit_derived_change(connection, session, &arguments, options, derive_change).await?;
    if !report.is_repeat {
        report.operations = saved_operations;
    }
    Ok(report)
}

/// Submits even an empty change, because the idempotency key may have an earlier result.
async fn apply_show_file(
    connection: &Connection,
    session: &str,
    arguments: ShowFileArguments,
    end_edits: bool,
    ChangeOptions { dry_run, mut expected_version }: ChangeOptions,
) -> anyhow::Result<ChangeReport> {
    let show = ShowFile::read_file(&arguments.file)?;
    let expected_created_at_us = Some(connection.client.get_status(session).await?.created_at_us);
    let DiffOptions { prune, leave_scene } = arguments.options;
    let fingerprint =
        Some(compute_fingerprint(&(&show, prune, leave_scene, end_edits, expected_version))?);
    let (version, operations) =
        arguments.compute_diff(connection, session, show, expected_version).await?;
    // The operations are valid only for the version with which the file was compared.
    if let Some(expected) = expected_version.filter(|expected| *expected > version) {
        let detail =
            format!("expected_version={expected} differs from the current version={version}");
        return Err(ClientError::from(Problem::new(409, "version_conflict", detail)).into());
    }
    if !operations.is_empty() {
        expected_version = Some(version);
    }
    let change = ChangeRequest {
        operations,
        expected_version,
        expected_created_at_us,
        end_edits,
        fingerprint,
        ..ChangeRequest::default()
    };
    let matches_file =
        change.operations.is_empty() && expected_version.is_none_or(|expected| expected == version);
    let previewed_change = dry_run.then(|| change.clone());
    let mut report = match submit_change(connection, session, change, dry_run).await {
        // Earlier releases bound the key to the operations, which cannot be computed again. A viewer
        // may not submit anything.
        Err(error)
            if matches_file
                && (has_code(&error, "idempotency_key_reused")
                    || !dry_run && has_code(&error, "forbidden")) =>
        {
            ChangeReport {
                operations: Vec::new(),
                is_repeat: false,
                is_dry_run: dry_run,
                response: ChangeResponse { version, ..ChangeResponse::default() },
                scenes: ScenePreviews::default(),
            }
        }
        result => result?,
    };
    if let Some(change) = previewed_change.filter(|_| report.response.plan.is_some()) {
        report.scenes = ScenePreviews::fetch(connection, session, change).await?;
        if report.response.fits == Some(true) {
            report.response.fits = report.scenes.find_fit();
        }
    }
    Ok(report.compare_with_version(version))
}

fn has_code(error: &anyhow::Error, code: &str) -> bool {
    matches!(
        error.downcast_ref(),
        Some(ClientError::Problem(problem)) if problem.code == code
    )
}

fn compute_fingerprint(arguments: &impl Serialize) -> anyhow::Result<String> {
    Ok(hex::encode(Secret(serde_json::to_string(arguments)?).compute_hash().0))
}

impl ShowFileArguments {
    /// Returns the manifest's version and the operations that make it match `show`. There are none
    /// if the version differs from `expected_version`.
    async fn compute_diff(
        &self,
        connection: &Connection,
        session: &str,
        show: ShowFile,
        expected_version: Option<u64>,
    ) -> anyhow::Result<(u64, Vec<Operation>)> {
        let manifest = connection.client.get_manifest(session).await?;
        let version = manifest.version;
        if expected_version.is_some_and(|expected| expected != version) {
            return Ok((version, Vec::new()));
        }
        let ShowDiff { operations, hosts_on_scene } =
            ShowFile::describe_manifest(manifest, &show).compute_diff(show, self.options)?;
        if !hosts_on_scene.is_empty() {
            eprintln!(
                "hosts={hosts_on_scene:?} show a scene, and keep its subscriptions and layouts; \
                 pass --leave-scene to apply those in the file"
            );
        }
        Ok((version, operations))
    }
}

pub(super) async fn submit_change(
    connection: &Connection,
    session: &str,
    change: ChangeRequest,
    dry_run: bool,
) -> anyhow::Result<ChangeReport> {
    let result = if dry_run {
        connection.client.preview_change(session, &change).await
    } else {
        connection.client.submit_reported_change(session, &change).await
    };
    match result {
        Ok(ChangeResponse { session_ended: true, version, .. }) => bail!(
            "nothing was saved: the idempotency key belongs to version={version} of an earlier \
             session={session:?}, which has ended; use a new key"
        ),
        Ok(response) => Ok(ChangeReport {
            operations: change.operations,
            is_repeat: false,
            is_dry_run: dry_run,
            response,
            scenes: ScenePreviews::default(),
        }),
        Err(ClientError::Problem(problem)) if problem.code == "edits_in_force" => {
            Err(anyhow::Error::new(ClientError::Problem(problem))
                .context("nothing was saved; clear the edits or pass --end-edits"))
        }
        Err(error @ ClientError::Problem(Problem { operation_index: Some(index), .. }))
            if index < change.operations.len() =>
        {
            let operation = format_operation(&change.operations[index]);
            Err(anyhow::Error::new(error).context(format!("nothing was saved: cannot {operation}")))
        }
        Err(error) => Err(error.into()),
    }
}
