//! The subcommands of `trackmesh relay`, which manage the credentials of pool machines.

use std::process::ExitCode;

use clap::{Args, Subcommand};
use trackmesh_protocol::api::RelayList;
use trackmesh_protocol::units::Bitrate;

use super::CrewArguments;
use super::connection::Connection;
use super::output::{format_scalar, format_table};
use super::secret_destination::SecretDestination;

#[derive(Subcommand)]
pub enum RelayCommand {
    /// Create the credential of one pool machine
    Create(CrewArguments<CreateArguments>),
    /// List the pool machines, with their loads and sessions
    List(CrewArguments<ListArguments>),
    /// Revoke the credential of a pool machine, and remove it from all sessions
    Revoke(CrewArguments<RevokeArguments>),
}

#[derive(Args)]
pub struct CreateArguments {
    /// Sessions list the machine as the host pool/NAME
    name: String,
    #[command(flatten)]
    destination: SecretDestination,
}

#[derive(Args)]
pub struct ListArguments {}

#[derive(Args)]
pub struct RevokeArguments {
    name: String,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run_relay_command(command: RelayCommand) -> anyhow::Result<ExitCode> {
    match command {
        RelayCommand::Create(arguments) => arguments.run_command(create_relay).await,
        RelayCommand::List(arguments) => arguments.run_command(list_relays).await,
        RelayCommand::Revoke(arguments) => arguments.run_command(revoke_relay).await,
    }
}

async fn create_relay(
    connection: &Connection,
    CreateArguments { name, destination }: CreateArguments,
) -> anyhow::Result<ExitCode> {
    destination.check_output_file("empty", |_| false)?;
    let response = connection.client.create_relay(&name).await?;
    destination.emit_secret(connection.output, &response, &response.credential)
}

async fn list_relays(connection: &Connection, _: ListArguments) -> anyhow::Result<ExitCode> {
    connection.output.print_result(&connection.client.list_relays().await?, format_relays)
}

async fn revoke_relay(
    connection: &Connection,
    RevokeArguments { name }: RevokeArguments,
) -> anyhow::Result<ExitCode> {
    connection.client.revoke_relay(&name).await?;
    let result = serde_json::json!({ "revoked": name });
    connection.output.print_result(&result, |_| format!("Revoked relay {name:?}."))
}

fn format_relays(list: &RelayList) -> String {
    let rows = list.relays.iter().map(|relay| {
        let report = relay.report.as_ref();
        [
            relay.name.clone(),
            report.map_or("down", |_| "up").to_owned(),
            format_scalar(report.map(|report| report.address)),
            format_scalar(report.map(|report| Bitrate(report.uplink_limit_bps).to_string())),
            Bitrate(relay.load_bps).to_string(),
            relay.sessions.len().to_string(),
        ]
    });
    format_table(["RELAY", "STATE", "ADDRESS", "LIMIT", "LOAD", "SESSIONS"], rows)
}
