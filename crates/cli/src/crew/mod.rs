//! The crew's commands.

mod connection;
mod edit;
mod incidents;
mod manifest;
mod monitor;
pub mod output;
mod record;
mod relay;
mod secret_destination;
mod session;
mod show_file;
mod status;
mod talk;

use std::process::ExitCode;

use clap::{Args, Subcommand};

use self::connection::{Connection, ConnectionArguments};
pub use self::relay::{RelayCommand, run_relay_command};

#[derive(Subcommand)]
pub enum CrewCommand {
    /// Create, list and end sessions, invite hosts and manage tokens
    Session(CrewArguments<session::SessionArguments>),
    /// Show and change the hosts, tracks, subscriptions and scenes of a session
    Manifest(CrewArguments<manifest::ManifestArguments>),
    /// Mask, crop, blank or mute a track from an exact frame
    Edit(CrewArguments<edit::EditArguments>),
    /// Talk to hosts off air, and take their voices off air for a break
    Talk(CrewArguments<talk::TalkArguments>),
    /// Open the console with a live picture and level of every source, until Ctrl-C
    Monitor(CrewArguments<monitor::MonitorArguments>),
    /// Start and stop isolated recordings on the hosts' machines
    Record(CrewArguments<record::RecordArguments>),
    /// Show the state of a session's hosts, links and subscriptions
    Status(CrewArguments<status::StatusArguments>),
}

#[derive(Args)]
pub struct CrewArguments<T: Args> {
    #[command(flatten)]
    command: T,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl<T: Args> CrewArguments<T> {
    async fn run_command(
        self,
        run: impl AsyncFnOnce(&Connection, T) -> anyhow::Result<ExitCode>,
    ) -> anyhow::Result<ExitCode> {
        let output = self.connection.output;
        let result =
            async { run(&self.connection.resolve_connection()?, self.command).await }.await;
        result.or_else(|error| output.report_error(error))
    }
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_crew_command(command: CrewCommand) -> anyhow::Result<ExitCode> {
    match command {
        CrewCommand::Session(arguments) => {
            arguments.run_command(session::run_session_command).await
        }
        CrewCommand::Manifest(arguments) => {
            arguments.run_command(manifest::run_manifest_command).await
        }
        CrewCommand::Edit(arguments) => arguments.run_command(edit::run_edit_command).await,
        CrewCommand::Talk(arguments) => arguments.run_command(talk::run_talk_command).await,
        CrewCommand::Monitor(arguments) => arguments.run_command(monitor::run_monitor).await,
        CrewCommand::Record(arguments) => arguments.run_command(record::run_record_command).await,
        CrewCommand::Status(arguments) => arguments.run_command(status::run_status_command).await,
    }
}
