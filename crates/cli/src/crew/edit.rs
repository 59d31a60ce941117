//! `trackmesh edit`: timed edit commands.

use std::process::ExitCode;

use clap::{Args, Subcommand};
use trackmesh_protocol::api::{EditList, EditRequest, EditView, StopConfirmation, VerdictKind};
use trackmesh_protocol::edit::EditOperation;
use trackmesh_protocol::ids::EditId;
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::time::{SessionTimestamp, to_microseconds};
use trackmesh_protocol::units::HumanDuration;

use super::connection::Connection;
use super::output::{Output, format_scalar, format_table, format_timestamp};

/// The exit status for `pending` and `indeterminate`. 1 is a refusal, and 2 a usage error.
const UNSETTLED_EXIT_STATUS: u8 = 3;

#[derive(Args)]
pub struct EditArguments {
    #[command(subcommand)]
    command: Option<EditCommand>,
}

#[derive(Subcommand)]
enum EditCommand {
    /// List the edits and their verdicts (default)
    List,
    /// Print one edit and its verdict
    Show { id: u64 },
    /// Cover a region of a video track
    Mask(RegionArguments),
    /// Show only a region of a video track
    Crop(RegionArguments),
    /// Remove the picture of a video track at its publisher
    Blank(TrackArguments),
    /// Remove the sound of an audio track at its publisher
    Mute(TrackArguments),
    /// Change the level of an audio track
    Gain {
        #[command(flatten)]
        track: TrackArguments,
        /// Decibels, such as -6
        #[arg(allow_negative_numbers = true, value_parser = parse_finite_number)]
        gain_db: f64,
    },
    /// End an earlier edit
    Clear {
        id: u64,
        #[command(flatten)]
        target: TargetArguments,
    },
    /// State that the replaced or removed processes of a host no longer run, so that edits are
    /// accepted again
    ConfirmStopped { host: String },
    /// State that the encoder of a track is live, so that its host no longer withholds it after a clear
    ConfirmInput {
        #[arg(value_name = "HOST/TRACK")]
        track: String,
    },
}

#[derive(Args)]
struct TrackArguments {
    #[arg(value_name = "HOST/TRACK")]
    track: String,
    #[command(flatten)]
    target: TargetArguments,
}

#[derive(Args)]
#[group(multiple = false)]
struct TargetArguments {
    /// Apply from this time on the session clock [default: from the next frame]
    #[arg(long = "at", value_name = "MICROSECONDS")]
    timestamp_us: Option<u64>,
    /// Apply after this delay, such as 500ms
    #[arg(long = "in", value_name = "DURATION")]
    offset: Option<HumanDuration>,
}

#[derive(Args)]
#[command(allow_negative_numbers = true)]
struct RegionArguments {
    #[command(flatten)]
    track: TrackArguments,
    /// Left edge, as a fraction of the picture's width
    #[arg(long, default_value_t = 0.0, value_parser = parse_finite_number)]
    x: f64,
    /// Top edge, as a fraction of the picture's height
    #[arg(long, default_value_t = 0.0, value_parser = parse_finite_number)]
    y: f64,
    /// Fraction of the picture's width
    #[arg(long, value_parser = parse_finite_number)]
    width: f64,
    /// Fraction of the picture's height
    #[arg(long, value_parser = parse_finite_number)]
    height: f64,
}

pub async fn run_edit_command(
    connection: &Connection,
    arguments: EditArguments,
) -> anyhow::Result<ExitCode> {
    let Connection { client, output, .. } = connection;
    let session = &connection.resolve_session().await?;
    let (TrackArguments { track, target }, operation) =
        match arguments.command.unwrap_or(EditCommand::List) {
            EditCommand::List => {
                return output.print_result(&client.list_edits(session).await?, format_edits);
            }
            EditCommand::Show { id } => {
                return print_verdict(*output, &client.get_edit(session, EditId(id)).await?);
            }
            EditCommand::ConfirmStopped { host } => {
                client.confirm_stopped(session, &host).await?;
                return output.print_result(
                    &StopConfirmation { host, revision: None },
                    |confirmation| {
                        format!(
                            "Recorded that the earlier processes of {} have stopped",
                            confirmation.host
                        )
                    },
                );
            }
            EditCommand::ConfirmInput { track } => {
                let request = vec![Operation::ConfirmInput { track: track.clone() }].into();
                let response = client.submit_change(session, &request).await?;
                return output
                    .print_result(&response, |_| format!("Confirmed the input of {track}"));
            }
            EditCommand::Mask(RegionArguments { track, x, y, width, height }) => {
                (track, EditOperation::Mask(Region { x, y, width, height }))
            }
            EditCommand::Crop(RegionArguments { track, x, y, width, height }) => {
                (track, EditOperation::Crop(Region { x, y, width, height }))
            }
            EditCommand::Blank(track) => (track, EditOperation::Blank),
            EditCommand::Mute(track) => (track, EditOperation::Mute),
            EditCommand::Gain { track, gain_db } => (track, EditOperation::Gain { gain_db }),
            EditCommand::Clear { id, target } => {
                let EditView { id, track, .. } = client.get_edit(session, EditId(id)).await?;
                (TrackArguments { track, target }, EditOperation::Clear { edit_id: id })
            }
        };
    let request = EditRequest {
        track,
        target_timestamp_us: target.timestamp_us.map(SessionTimestamp),
        offset_us: target.offset.map(|offset| to_microseconds(offset.0)),
        operation,
    };
    print_verdict(*output, &client.submit_edit(session, &request).await?)
}

fn print_verdict(output: Output, edit: &EditView) -> anyhow::Result<ExitCode> {
    output.print_result(edit, format_edit)?;
    Ok(match edit.verdict {
        VerdictKind::Accepted => ExitCode::SUCCESS,
        VerdictKind::Refused => ExitCode::FAILURE,
        VerdictKind::Pending | VerdictKind::Indeterminate => ExitCode::from(UNSETTLED_EXIT_STATUS),
    })
}

/// JSON has no representation of NaN or infinity.
fn parse_finite_number(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|number: &f64| number.is_finite())
        .ok_or("expected a number such as 0.25")
}

pub fn format_edit(edit: &EditView) -> String {
    let [id, track, operation, target, verdict, _] = format_fields(edit);
    format!("Edit {id} {verdict}: {operation} on {track} from {target}")
}

fn format_edits(list: &EditList) -> String {
    format_table(
        ["ID", "TRACK", "OPERATION", "TARGET", "VERDICT", "AUTHOR"],
        list.edits.iter().map(format_fields),
    )
}

fn format_fields(edit: &EditView) -> [String; 6] {
    let format_region =
        |Region { x, y, width, height }| format!("x={x} y={y} width={width} height={height}");
    let operation = match edit.operation {
        EditOperation::Mask(region) => format!("mask {}", format_region(region)),
        EditOperation::Crop(region) => format!("crop {}", format_region(region)),
        EditOperation::Blank => "blank".to_owned(),
        EditOperation::Mute => "mute".to_owned(),
        EditOperation::Gain { gain_db } => format!("gain {gain_db:+} dB"),
        EditOperation::Clear { edit_id } => format!("clear edit {edit_id}"),
    };
    let verdict = match (edit.reason, edit.late_by_us) {
        (_, Some(late_by_us)) => format!("refused (too_late by {} ms)", late_by_us.div_ceil(1000)),
        (Some(reason), None) => format!("refused ({})", format_scalar(reason)),
        (None, None) if edit.exposed_hosts.is_empty() => format_scalar(edit.verdict),
        (None, None) => {
            format!("indeterminate (may be missing at {})", edit.exposed_hosts.join(", "))
        }
    };
    let target = edit.target_timestamp_us.map_or("the next frame".to_owned(), format_timestamp);
    let track = format!("{}{}", edit.track, if edit.track_removed { " (removed)" } else { "" });
    [edit.id.to_string(), track, operation, target, verdict, edit.author.clone()]
}
