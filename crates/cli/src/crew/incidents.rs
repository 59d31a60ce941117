//! `trackmesh session incidents`: who froze when, and why.

use std::process::ExitCode;

use anyhow::Context;
use clap::Args;
use jiff::tz::TimeZone;
use jiff::{Timestamp, Zoned, civil};
use trackmesh_protocol::api::{AffectedHost, IncidentList, IncidentQuery, IncidentView};
use trackmesh_protocol::time::SessionTimestamp;

use super::connection::Connection;
use super::output::{escape_controls, format_table};

/// `--at` also covers the minutes before and after the one that it names.
const WINDOW_US: (u64, u64) = (60_000_000, 120_000_000);

#[derive(Args)]
pub struct IncidentArguments {
    /// Only the three minutes around this time: the latest 20:14 in this machine's time zone,
    /// "2027-01-10 20:14", or 2027-01-10T11:14Z
    #[arg(long, value_name = "TIME")]
    at: Option<String>,
    /// Only what this host had or caused
    #[arg(long)]
    host: Option<String>,
    /// The maximum number of incidents, of which the latest are listed [default: 200]
    #[arg(long, value_name = "COUNT")]
    limit: Option<usize>,
}

pub async fn print_incidents(
    connection: &Connection,
    IncidentArguments { at, host, limit }: IncidentArguments,
) -> anyhow::Result<ExitCode> {
    let time = at.map(|text| parse_time(&text, &Zoned::now())).transpose()?;
    let time_us = time.map(|time| time.as_microsecond().max(0).cast_unsigned());
    let query = IncidentQuery {
        since_us: time_us.map(|time_us| time_us.saturating_sub(WINDOW_US.0)),
        until_us: time_us.map(|time_us| time_us + WINDOW_US.1),
        host,
        limit,
    };
    let session = connection.resolve_session().await?;
    let list = connection.client.list_incidents(&session, &query).await?;
    connection.output.print_result(&list, format_incidents)
}

fn parse_time(text: &str, now: &Zoned) -> anyhow::Result<Timestamp> {
    let normalized = text.trim().replace('：', ":");
    if let Ok(timestamp) = normalized.parse() {
        return Ok(timestamp);
    }
    if let Ok(date_time) = normalized.parse::<civil::DateTime>()
        && normalized.contains(':')
    {
        return Ok(date_time.to_zoned(now.time_zone().clone())?.timestamp());
    }
    let time = civil::Time::strptime("%H:%M", &normalized)
        .or_else(|_| civil::Time::strptime("%H:%M:%S", &normalized))
        .ok()
        .with_context(|| format!("at={text:?} must be a time such as 20:14 or 2027-01-10 20:14"))?;
    let mut candidates = Vec::new();
    for date in [now.date(), now.date().yesterday()?] {
        // The hour in which daylight saving time ends occurs twice.
        let ambiguous = now.time_zone().to_ambiguous_timestamp(date.to_datetime(time));
        candidates.extend([ambiguous.earlier()?, ambiguous.later()?]);
    }
    let latest = candidates.into_iter().filter(|candidate| *candidate <= now.timestamp()).max();
    latest.with_context(|| format!("at={text:?} has not occurred since yesterday"))
}

pub fn format_local_time(timestamp: SessionTimestamp) -> String {
    let time = Timestamp::from_microsecond(timestamp.0.cast_signed()).unwrap_or(Timestamp::MAX);
    time.to_zoned(TimeZone::system()).strftime("%F %T %Z").to_string()
}

fn format_incidents(list: &IncidentList) -> String {
    let mut text = match list.incidents.is_empty() {
        true => "No incident.\n".to_owned(),
        false => format_table(
            ["START", "DURATION", "HOST", "INCIDENT", "TRACKS"],
            list.incidents.iter().flat_map(format_rows),
        ),
    };
    if list.omitted_count > 0 {
        text += &format!("Earlier incidents: {}. Use --at or --limit.\n", list.omitted_count);
    }
    if let Some(timestamp) = list.evicted_through_us {
        text += &format!("The log is incomplete up to {}.\n", format_local_time(timestamp));
    }
    text
}

fn format_rows(incident: &IncidentView) -> impl Iterator<Item = [String; 5]> {
    incident.hosts.iter().map(|host| {
        [
            format_local_time(incident.started_at_us),
            format_duration(incident, host),
            host.host.clone(),
            // A host supplies a part of the description.
            escape_controls(&incident.description),
            host.tracks.join(", "),
        ]
    })
}

fn format_duration(incident: &IncidentView, host: &AffectedHost) -> String {
    let longest = format!("{:.1} s", host.longest_us as f64 / 1e6);
    match (incident.ended_at_us, host.occurrence_count) {
        (_, ..=1) if host.is_ongoing => "ongoing".to_owned(),
        (_, count) if host.is_ongoing => format!("{count} times, ongoing"),
        (None, count @ 2..) => format!("{count} times"),
        (Some(end), count @ 2..) => {
            format!("{count} times in {} s", (end.0 - incident.started_at_us.0) / 1_000_000)
        }
        _ => longest,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_time_of_day_that_occurs_twice_is_its_latest_past_occurrence() {
        let zone = TimeZone::posix("CET-1CEST,M3.5.0,M10.5.0/3").unwrap();
        let now = "2027-10-31T01:10Z".parse::<Timestamp>().unwrap().to_zoned(zone);
        for (text, expected) in [("2:50", "2027-10-31T00:50:00Z"), ("2:05", "2027-10-31T01:05:00Z")]
        {
            assert_eq!(parse_time(text, &now).unwrap().to_string(), expected);
        }
    }

    #[test]
    fn a_freeze_is_ongoing_at_each_host_that_still_lacks_a_track() {
        let describe_host = |is_ongoing| {
            json!({"host": "aoi", "tracks": [], "occurrence_count": 1, "longest_us": 3_200_000,
                "is_ongoing": is_ongoing})
        };
        let incident = json!({"kind": "freeze", "started_at_us": 0, "description": "Frozen",
            "hosts": [describe_host(true), describe_host(false)]});
        let incident = serde_json::from_value(incident).unwrap();
        let durations = format_rows(&incident).map(|[_, duration, ..]| duration);
        assert_eq!(Vec::from_iter(durations), ["ongoing", "3.2 s"]);
    }

    #[test]
    fn a_time_of_day_is_the_latest_one_in_the_local_time_zone() {
        let now = "2027-01-10T09:00+09:00[+09:00]".parse().unwrap();
        for (text, expected) in [
            ("20:14", "2027-01-09T11:14:00Z"),
            (" 8：14 ", "2027-01-09T23:14:00Z"),
            ("08:14:30", "2027-01-09T23:14:30Z"),
            ("2027-01-03 20:14", "2027-01-03T11:14:00Z"),
            ("2027-01-03T20:14Z", "2027-01-03T20:14:00Z"),
        ] {
            assert_eq!(parse_time(text, &now).unwrap().to_string(), expected, "text={text:?}");
        }
        for text in ["25:00", "2027-01-03", "evening"] {
            assert!(parse_time(text, &now).unwrap_err().to_string().contains(text));
        }
    }
}
