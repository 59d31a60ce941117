//! Results on standard output, as JSON or as text.

use std::io::{self, Write};
use std::process::ExitCode;
use std::time::{Duration, SystemTime};

use clap::Args;
use comfy_table::{Table, presets};
use serde::Serialize;
use serde_json::Value;
use trackmesh_client::ClientError;
use trackmesh_protocol::api::{Degradations, UnsubscribedSlot};
use trackmesh_protocol::time::SessionTimestamp;

#[derive(Clone, Copy, Args)]
pub struct Output {
    /// Print the result as one line of JSON
    #[arg(long, global = true)]
    json: bool,
}

impl Output {
    /// Prints `value` and returns `ExitCode::SUCCESS`.
    pub fn print_result<T: Serialize>(
        self,
        value: &T,
        format_text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<ExitCode> {
        let text = if self.json { serde_json::to_string(value)? } else { format_text(value) };
        writeln!(io::stdout(), "{}", escape_lines(text.trim_end()))?;
        Ok(ExitCode::SUCCESS)
    }

    /// With `--json`, also prints a director's problem details. A closed pipe needs no message.
    pub fn report_error(self, error: anyhow::Error) -> anyhow::Result<ExitCode> {
        if error.downcast_ref().map(io::Error::kind) == Some(io::ErrorKind::BrokenPipe) {
            return Ok(ExitCode::FAILURE);
        }
        if self.json
            && let Some(ClientError::Problem(problem)) = error.downcast_ref()
        {
            self.print_result(problem, ToString::to_string)?;
        }
        // The message may quote a file.
        let message = format!("{error:#}");
        let escaped = escape_lines(&message);
        Err(if escaped == message.trim_end() { error } else { anyhow::anyhow!(escaped) })
    }
}

/// Writes each control character as JSON and TOML escape it, so that no terminal interprets it.
pub fn escape_controls(text: &str) -> String {
    let mut escaped = String::with_capacity(text.len());
    for character in text.chars() {
        match character.is_control() {
            true => escaped += &format!("\\u{:04x}", u32::from(character)),
            false => escaped.push(character),
        }
    }
    escaped
}

/// The same for all but the line ends.
pub fn escape_lines(text: &str) -> String {
    Vec::from_iter(text.lines().map(escape_controls)).join("\n")
}

/// Aligns columns by display width, and ends the table with an empty line.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(header).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt() + "\n\n"
}

/// Formats a scalar as it appears in JSON, without quotes or control characters, and null as `-`.
pub fn format_scalar(value: impl Serialize) -> String {
    match serde_json::json!(value) {
        Value::Null => "-".to_owned(),
        Value::String(text) => escape_controls(&text),
        value => value.to_string(),
    }
}

pub fn format_timestamp(timestamp: SessionTimestamp) -> String {
    let time = SystemTime::UNIX_EPOCH + Duration::from_micros(timestamp.0);
    humantime::format_rfc3339_millis(time).to_string()
}

pub fn format_degradation_counts(lists: &Degradations) -> String {
    format!(
        "{} shed, {} downgraded, {} unprotected, {} staged, {} inactive",
        lists.shed.len(),
        lists.downgraded.len(),
        lists.unprotected.len(),
        lists.staged.len(),
        lists.inactive.len()
    )
}

/// Counts the degraded subscriptions, and lists those that lack capacity and the empty slots.
pub fn format_degradations(lists: &Degradations) -> String {
    let mut summary = format!("Subscriptions: {}\n", format_degradation_counts(lists));
    for UnsubscribedSlot { host, slot, track } in &lists.unsubscribed_slots {
        summary +=
            &format!("Slot {slot} of {host} is empty: the host is not subscribed to {track}.\n");
    }
    summary.push('\n');
    let mut rows = Vec::new();
    for (state, list) in [
        ("shed", &lists.shed),
        ("downgraded", &lists.downgraded),
        ("unprotected", &lists.unprotected),
    ] {
        rows.extend(list.iter().map(|entry| {
            [entry.host.clone(), entry.track.clone(), state.to_owned(), format_scalar(entry.cause)]
        }));
    }
    if rows.is_empty() {
        return summary;
    }
    summary + &format_table(["SUBSCRIBER", "TRACK", "STATE", "CAUSE"], rows)
}
