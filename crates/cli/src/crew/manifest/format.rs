//! Manifests, operations and changes as text.

use trackmesh_protocol::api::{
    AssumedUplink, ChangeResponse, Degradations, History, HistoryEntry, ManifestView, UplinkSource,
};
use trackmesh_protocol::manifest::{Bus, Quality, Rendition, SceneSubscription};
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::units::Bitrate;

use super::ChangeReport;
use crate::crew::output::{
    escape_controls, format_degradations, format_scalar, format_table, format_timestamp,
};

/// The operations of one change that the history prints; `--json` prints all.
const MAX_SUMMARY_OPERATIONS: usize = 3;

pub(super) fn format_manifest(manifest: &ManifestView) -> String {
    let hosts = manifest.hosts.iter().map(|host| {
        let slots = host
            .layout
            .slots
            .iter()
            .map(|slot| format!("{}: {}", slot.name, format_scalar(&slot.source)));
        let subscriptions = (manifest.subscriptions.iter().filter(|entry| entry.host == host.host))
            .map(|entry| format_subscription(entry.clone().into()));
        let canvas = host.layout.canvas_size.map(|size| format!("(canvas {size})"));
        [
            host.host.clone(),
            format_scalar(host.role)
                + if host.private { ", private" } else { "" }
                + if manifest.hosts_in_break.contains(&host.host) { ", in a break" } else { "" },
            Vec::from_iter(subscriptions).join("\n"),
            Vec::from_iter(slots.chain(canvas)).join("\n"),
        ]
    });
    let tracks = manifest.tracks.iter().map(|track| {
        [
            track.track.clone(),
            format_scalar(track.kind),
            format_bitrates(track.bitrate_bps, &track.renditions),
        ]
    });
    let mut text = format!("Manifest version {}\n\n", manifest.version)
        + &format_table(["HOST", "ROLE", "SUBSCRIPTIONS", "SLOTS"], hosts)
        + &format_table(["TRACK", "KIND", "BITRATE"], tracks);
    if !manifest.scenes.is_empty() {
        let scenes = manifest.scenes.iter().map(|(name, scene)| {
            let is_current = manifest.current_scene.as_ref() == Some(name);
            [name.clone(), scene.hosts.len().to_string(), is_current.to_string()]
        });
        text += &format_table(["SCENE", "HOSTS", "CURRENT"], scenes);
    }
    text
}

pub fn format_change(
    ChangeReport { operations, is_repeat, is_dry_run, response, scenes }: &ChangeReport,
) -> String {
    let (text, version) = (format_operations(operations), response.version);
    let verdict = match response.fits {
        Some(true) => "fits",
        Some(false) => "does not fit",
        None => "may not fit",
    };
    let absent_hosts = format_absent_hosts(response);
    match &response.plan {
        _ if *is_repeat => format!(
            "An earlier attempt with this idempotency key resulted in version {version}. Nothing more was saved."
        ),
        Some(plan) if *is_dry_run => format!(
            "{text}\n\n{}{}{}{absent_hosts}Dry run: the show {verdict} the uplinks. Nothing was saved.",
            format_degradations(&plan.degradations),
            scenes.format_lines(),
            format_assumptions(&response.assumed_uplinks),
        ),
        _ if operations.is_empty() => text,
        None => format!(
            "{text}\n\nSaved as version {version}. Its plan is not known yet; see `trackmesh status`."
        ),
        Some(plan) if plan.degradations == Degradations::default() => {
            format!("{text}\n\nSaved as version {version}.")
        }
        Some(plan) => format!(
            "{text}\n\n{}{absent_hosts}Saved as version {version}.",
            format_degradations(&plan.degradations)
        ),
    }
}

fn format_absent_hosts(ChangeResponse { absent_hosts, .. }: &ChangeResponse) -> String {
    if absent_hosts.is_empty() {
        return String::new();
    }
    format!(
        "Not connected, so their tracks and uplinks are missing: {}.\n",
        absent_hosts.join(", ")
    )
}

fn format_assumptions(uplinks: &[AssumedUplink]) -> String {
    if uplinks.is_empty() {
        return String::new();
    }
    let rows = uplinks.iter().map(|uplink| {
        let source = match uplink.source {
            UplinkSource::Stated => "stated",
            UplinkSource::LastKnown => "last known",
            UplinkSource::Default => "unknown, assumed",
        };
        [uplink.host.clone(), Bitrate(uplink.uplink_bps).to_string(), source.to_owned()]
    });
    let table = format_table(["HOST NOT MEASURED", "UPLINK", "SOURCE"], rows);
    match uplinks.iter().filter(|uplink| uplink.source == UplinkSource::Default).count() {
        0 => table,
        count => format!(
            "{table}The result is a guess: the uplink of {count} of the hosts is unknown. State each \
             with `uplink` in the show file.\n"
        ),
    }
}

pub(super) fn format_history(history: &History) -> String {
    let rows = history.changes.iter().map(|change| {
        [
            change.version.to_string(),
            format_timestamp(change.timestamp_us),
            change.author.clone(),
            summarize_change(change).join("\n"),
        ]
    });
    format_table(["VERSION", "TIME", "AUTHOR", "OPERATIONS"], rows)
}

pub fn summarize_change(change: &HistoryEntry) -> Vec<String> {
    let mut lines =
        Vec::from_iter(change.operations.iter().take(MAX_SUMMARY_OPERATIONS).map(format_operation));
    if change.operations.len() > lines.len() {
        lines.push(format!("and {} more", change.operations.len() - lines.len()));
    }
    lines
}

pub(super) fn format_operations(operations: &[Operation]) -> String {
    if operations.is_empty() {
        return "The file changes nothing.".to_owned();
    }
    Vec::from_iter(operations.iter().map(format_operation)).join("\n")
}

pub(super) fn format_operation(operation: &Operation) -> String {
    // Nothing has validated the names of a file yet.
    escape_controls(&describe_operation(operation))
}

fn describe_operation(operation: &Operation) -> String {
    match operation {
        Operation::AddHost { host, role, private } => {
            format!("add {}{} {host}", if *private { "private " } else { "" }, format_scalar(role))
        }
        Operation::UpdateHost { host, role, private, uplink_bps } => {
            let settings = [
                role.map(|role| format!("role={}", format_scalar(role))),
                private.map(|private| format!("private={private}")),
                uplink_bps.map(|bps| format!("uplink={}", Bitrate(bps))),
            ];
            let settings = Vec::from_iter(settings.into_iter().flatten());
            format!("set host {host} to {}", settings.join(", "))
        }
        Operation::RemoveHost { host } => format!("remove host {host}"),
        Operation::AddTrack { track, kind, bitrate_bps, renditions } => {
            let bitrates = format_bitrates(*bitrate_bps, renditions);
            format!("add {} track {track} at {bitrates}", format_scalar(kind))
        }
        Operation::UpdateTrack { track, bitrate_bps, renditions } => {
            format!("set track {track} to {}", format_bitrates(*bitrate_bps, renditions))
        }
        Operation::SetInputDelay { track, max_input_delay_ms } => {
            format!("set the max_input_delay of {track} to {max_input_delay_ms} ms")
        }
        Operation::StartRecording { host } => {
            format!("start recording {}", host.as_deref().unwrap_or("all hosts of the show"))
        }
        Operation::StopRecording { host } => {
            format!("stop recording {}", host.as_deref().unwrap_or("all hosts"))
        }
        Operation::ConfirmInput { track } => format!("confirm the input of {track}"),
        Operation::RemoveTrack { track } => format!("remove track {track}"),
        Operation::Subscribe { host, track, priority, standby, quality, bus } => {
            let (priority, standby, quality, bus) = (*priority, *standby, *quality, *bus);
            let entry = SceneSubscription { track: track.clone(), priority, standby, quality, bus };
            format!("subscribe {host} to {}", format_subscription(entry))
        }
        Operation::Unsubscribe { host, track } => format!("unsubscribe {host} from {track}"),
        Operation::SetLayout { host, .. } => format!("set the layout of {host}"),
        Operation::SetScene { name, .. } => format!("set scene {name}"),
        Operation::RemoveScene { name } => format!("remove scene {name}"),
        Operation::EnterScene { host } => format!("put {host} on a scene"),
        Operation::LeaveScene { host } => format!("take {host} off its scene"),
        Operation::StartBreak { host } => {
            format!("take the audio of {} off air", host.as_deref().unwrap_or("all hosts"))
        }
        Operation::EndBreak { host } => {
            format!("return the audio of {} to air", host.as_deref().unwrap_or("all hosts"))
        }
        Operation::TakeScene { name } => format!("take scene {name}"),
    }
}

fn format_subscription(entry: SceneSubscription) -> String {
    let SceneSubscription { track, priority, standby, quality, bus } = entry;
    let priority = if priority == 0 { String::new() } else { format!(", priority {priority}") };
    let quality = if quality == Quality::Source { ", source quality" } else { "" };
    let bus = match bus {
        None => "",
        Some(Bus::Program) => ", program bus",
        Some(Bus::Monitor) => ", monitor bus",
    };
    format!("{track}{priority}{quality}{bus}{}", if standby { ", standby" } else { "" })
}

fn format_bitrates(bitrate_bps: u64, renditions: &[Rendition]) -> String {
    renditions.iter().fold(Bitrate(bitrate_bps).to_string(), |text, rendition| {
        let size = rendition.size.map(|size| format!(" {size}")).unwrap_or_default();
        format!("{text}, {} {}{size}", rendition.name, Bitrate(rendition.bitrate_bps))
    })
}
