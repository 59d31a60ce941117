//! `trackmesh record`: isolated recordings at the publishers.

use std::process::ExitCode;

use clap::{Args, Subcommand};
use trackmesh_protocol::api::{RecordingList, RecordingView};
use trackmesh_protocol::operation::Operation;

use super::connection::Connection;
use super::manifest::{format_change, submit_change};
use super::output::{format_scalar, format_table};

#[derive(Args)]
pub struct RecordArguments {
    #[command(subcommand)]
    command: Option<RecordCommand>,
}

#[derive(Subcommand)]
enum RecordCommand {
    /// List each host's recording and its directory (default)
    Status,
    /// Make hosts record their own tracks on their own machines
    Start {
        /// [default: all that have video, or audio that a broadcast uses]
        hosts: Vec<String>,
    },
    /// Stop recordings
    Stop {
        /// [default: all]
        hosts: Vec<String>,
    },
}

pub async fn run_record_command(
    connection: &Connection,
    RecordArguments { command }: RecordArguments,
) -> anyhow::Result<ExitCode> {
    let session = &connection.resolve_session().await?;
    let (hosts, create_operation): (_, fn(_) -> _) = match command {
        Some(RecordCommand::Start { hosts }) => (hosts, |host| Operation::StartRecording { host }),
        Some(RecordCommand::Stop { hosts }) => (hosts, |host| Operation::StopRecording { host }),
        Some(RecordCommand::Status) | None => {
            let list = connection.client.list_recordings(session).await?;
            return connection.output.print_result(&list, format_recordings);
        }
    };
    let operations = match hosts.is_empty() {
        true => vec![create_operation(None)],
        false => hosts.into_iter().map(Some).map(create_operation).collect(),
    };
    let report = submit_change(connection, session, operations.into(), false).await?;
    connection.output.print_result(&report, format_change)
}

fn format_recordings(list: &RecordingList) -> String {
    let rows = list.recordings.iter().map(|RecordingView { host, take_number, status }| {
        let detail = format_scalar(status.error.as_ref().or(status.directory.as_ref()));
        [host.clone(), format_scalar(status.state), format_scalar(take_number), detail]
    });
    format_table(["HOST", "STATE", "TAKE", "DIRECTORY OR ERROR"], rows)
}

#[cfg(test)]
mod tests {
    use trackmesh_protocol::api::RecordingStatus;

    use super::*;

    #[test]
    fn the_directory_of_a_host_stays_text_in_its_row() {
        let status =
            RecordingStatus { directory: Some("a\u{1b}[2J\nb".into()), ..Default::default() };
        let view = RecordingView { host: "aoi".into(), take_number: None, status };
        let text = format_recordings(&RecordingList { recordings: vec![view] });
        assert!(text.contains(r"a\u001b[2J\u000ab"), "{text:?}");
    }
}
