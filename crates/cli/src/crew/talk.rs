//! `trackmesh talk`: breaks, and talkback as subscriptions on the monitor bus.

use std::collections::{BTreeMap, BTreeSet};
use std::process::ExitCode;

use anyhow::Context;
use clap::{Args, Subcommand};
use trackmesh_protocol::api::{ChangeRequest, HistoryEntry, ManifestView, SubscriptionView};
use trackmesh_protocol::manifest::{Bus, HostRole, Quality, Scene, TrackKind};
use trackmesh_protocol::name::find_spelling;
use trackmesh_protocol::operation::Operation;

use super::connection::Connection;
use super::manifest::{ChangeOptions, format_change, submit_change, submit_derived_change};

/// The directors retain no more changes.
const MAX_HISTORY_LENGTH: usize = 4096;

#[derive(Args)]
pub struct TalkArguments {
    #[command(subcommand)]
    command: TalkCommand,
}

#[derive(Subcommand)]
enum TalkCommand {
    /// Play a microphone in the headphones of exactly these hosts
    Start {
        #[arg(value_name = "HOST/TRACK")]
        microphone: String,
        /// The listeners
        #[arg(required_unless_present = "all")]
        hosts: Vec<String>,
        /// Talk to all performers
        #[arg(long, conflicts_with = "hosts")]
        all: bool,
    },
    /// Remove a microphone from all monitor buses
    Stop {
        #[arg(value_name = "HOST/TRACK")]
        microphone: String,
    },
    /// Take audio off all broadcasts, while its subscribers still hear it
    Break {
        /// [default: all, including those that are added during the break]
        hosts: Vec<String>,
    },
    /// Return audio to the broadcasts; that of an encoder returns after its `max_input_delay`
    Resume {
        /// [default: all]
        hosts: Vec<String>,
    },
}

pub async fn run_talk_command(
    connection: &Connection,
    TalkArguments { command }: TalkArguments,
) -> anyhow::Result<ExitCode> {
    let session = &connection.resolve_session().await?;
    let operations = match command {
        TalkCommand::Start { microphone, hosts, all } => {
            return save_listeners(connection, session, microphone, (!all).then_some(hosts)).await;
        }
        TalkCommand::Stop { microphone } => {
            return save_listeners(connection, session, microphone, Some(Vec::new())).await;
        }
        TalkCommand::Break { hosts } => {
            build_break_operations(hosts, |host| Operation::StartBreak { host })
        }
        TalkCommand::Resume { hosts } => {
            build_break_operations(hosts, |host| Operation::EndBreak { host })
        }
    };
    let report = submit_change(connection, session, ChangeRequest::from(operations), false).await?;
    connection.output.print_result(&report, format_change)
}

/// Without `hosts`, all performers listen.
async fn save_listeners(
    connection: &Connection,
    session: &str,
    microphone: String,
    hosts: Option<Vec<String>>,
) -> anyhow::Result<ExitCode> {
    let (arguments, mut warnings) = (("talk", &microphone, &hosts), Vec::new());
    let history = connection.client.get_history(session, None, MAX_HISTORY_LENGTH).await?.changes;
    let derive_change = |manifest: &ManifestView| {
        let performers = list_performers(manifest);
        let listeners = match &hosts {
            Some(hosts) => resolve_names("host", hosts, &performers)?,
            None => performers,
        };
        warnings.clear();
        set_listeners(manifest, &history, microphone.clone(), listeners, &mut warnings)
    };
    let options = ChangeOptions::default();
    let report =
        submit_derived_change(connection, session, &arguments, options, derive_change).await?;
    warnings.iter().for_each(|warning| eprintln!("Warning: {warning}."));
    connection.output.print_result(&report, |report| match report.is_empty() {
        true => "Nothing to change".to_owned(),
        false => format_change(report),
    })
}

fn build_break_operations(
    hosts: Vec<String>,
    build_operation: fn(Option<String>) -> Operation,
) -> Vec<Operation> {
    if hosts.is_empty() {
        return vec![build_operation(None)];
    }
    hosts.into_iter().map(Some).map(build_operation).collect()
}

/// A host that has the microphone on its program already hears it, and keeps it there.
fn set_listeners(
    manifest: &ManifestView,
    history: &[HistoryEntry],
    microphone: String,
    mut listeners: BTreeSet<&str>,
    warnings: &mut Vec<String>,
) -> anyhow::Result<ChangeRequest> {
    let mut tracks = resolve_names("track", &[microphone], &list_audio_tracks(manifest))?;
    let track = tracks.pop_first().expect("one name resolves to one track");
    listeners.remove(get_publisher(track));
    let is_airing = !listeners.is_empty()
        && !manifest.hosts_in_break.iter().any(|host| host == get_publisher(track));
    let describe_airing = |host: &str| format!("track={track:?} is also on air at host={host:?}");
    // A host's broadcast mixes its own audio.
    let publisher = manifest.hosts.iter().find(|view| view.host == get_publisher(track));
    let broadcaster = publisher.filter(|view| is_airing && !view.layout.slots.is_empty());
    warnings.extend(broadcaster.map(|view| describe_airing(&view.host)));
    let mut operations = Vec::new();
    for entry in manifest.subscriptions.iter().filter(|entry| entry.track == track) {
        match (listeners.remove(&*entry.host), entry.bus, entry.standby) {
            (true, _, true) => {
                operations.push(build_subscription(&entry.host, track, entry.priority))
            }
            (false, Bus::Monitor, false) => {
                operations.push(build_removal(entry, was_on_standby(manifest, history, entry)))
            }
            (_, Bus::Program, _) if is_airing => warnings.push(describe_airing(&entry.host)),
            _ => {}
        }
    }
    operations.extend(listeners.into_iter().map(|host| build_subscription(host, track, 0)));
    let pairs = list_performers(manifest).into_iter().map(|host| (host, track));
    let expected_subscriptions = manifest.describe_subscriptions(pairs);
    Ok(ChangeRequest { operations, expected_subscriptions, ..ChangeRequest::default() })
}

fn build_subscription(host: &str, track: &str, priority: i32) -> Operation {
    let (host, track, quality) = (host.to_owned(), track.to_owned(), Quality::default());
    Operation::Subscribe { host, track, priority, standby: false, quality, bus: Some(Bus::Monitor) }
}

fn build_removal(entry: &SubscriptionView, standby: bool) -> Operation {
    let (host, track, priority) = (entry.host.clone(), entry.track.clone(), entry.priority);
    let (quality, bus) = (Quality::default(), Some(Bus::Program));
    match standby {
        true => Operation::Subscribe { host, track, priority, standby, quality, bus },
        false => Operation::Unsubscribe { host, track },
    }
}

/// Returns whether the talkback `entry` has replaced a standby subscription, by replaying what
/// concerns it. Before the history, only the current scene counts.
fn was_on_standby(
    manifest: &ManifestView,
    history: &[HistoryEntry],
    entry: &SubscriptionView,
) -> bool {
    let find_standby = |scene: &Scene| {
        let subscriptions = &scene.hosts.get(&entry.host)?.subscriptions;
        Some(subscriptions.iter().any(|it| it.track == entry.track && it.standby))
    };
    let operations = history.iter().flat_map(|change| &change.operations);
    // The earlier contents of a scene that has changed are unknown.
    let mut scenes =
        BTreeMap::from_iter(manifest.scenes.iter().map(|(name, it)| (name, find_standby(it))));
    for operation in operations.clone() {
        if let Operation::SetScene { name, .. } | Operation::RemoveScene { name } = operation {
            scenes.insert(name, Some(false));
        }
    }
    let mut is_standby = manifest.current_scene.as_ref().and_then(|name| *scenes.get(name)?);
    let mut is_talkback = false;
    let is_entry = |host: &String, track: &String| (host, track) == (&entry.host, &entry.track);
    for operation in operations {
        let is_reset = match operation {
            Operation::AddHost { host, .. } => *host == entry.host,
            Operation::AddTrack { track, .. } => *track == entry.track,
            Operation::Unsubscribe { host, track } => is_entry(host, track),
            _ => false,
        };
        match operation {
            _ if is_reset => (is_standby, is_talkback) = (None, false),
            Operation::SetScene { name, scene } => _ = scenes.insert(name, find_standby(scene)),
            Operation::TakeScene { name } => {
                is_standby = scenes.get(name).copied().flatten().or(is_standby)
            }
            Operation::Subscribe { host, track, standby, bus, .. } if is_entry(host, track) => {
                is_talkback = bus.map_or(is_talkback, |bus| bus == Bus::Monitor);
                is_standby = if is_talkback { is_standby } else { Some(*standby) };
            }
            _ => {}
        }
    }
    is_standby.unwrap_or(false)
}

fn get_publisher(track: &str) -> &str {
    track.split_once('/').map_or(track, |(host, _)| host)
}

fn list_performers(manifest: &ManifestView) -> BTreeSet<&str> {
    let performers = manifest.hosts.iter().filter(|view| view.role == HostRole::Performer);
    performers.map(|view| &*view.host).collect()
}

fn list_audio_tracks(manifest: &ManifestView) -> BTreeSet<&str> {
    let tracks = manifest.tracks.iter().filter(|view| view.kind == TrackKind::Audio);
    tracks.map(|view| &*view.track).collect()
}

/// Returns the stored spelling of each of `names`.
fn resolve_names<'a>(
    parameter: &str,
    names: &[String],
    choices: &BTreeSet<&'a str>,
) -> anyhow::Result<BTreeSet<&'a str>> {
    let resolve_name = |name: &String| {
        let choice = choices.get(find_spelling(name, choices.iter().copied())).copied();
        choice.with_context(|| format!("{parameter}={name:?} must be one of {choices:?}"))
    };
    names.iter().map(resolve_name).collect()
}

#[cfg(test)]
mod tests {
    use serde_json::json;
    use trackmesh_protocol::manifest::Manifest;

    use super::*;

    #[test]
    fn talk_stop_gives_back_the_standby_subscription_that_talk_start_replaced() {
        let standby =
            json!({"op": "subscribe", "host": "aoi", "track": "mc/voice", "standby": true});
        let removal = json!({"op": "unsubscribe", "host": "aoi", "track": "mc/voice"});
        let hosts = json!({"aoi": {"subscriptions": [{"track": "mc/voice", "standby": true}]}});
        let take = json!({"op": "take_scene", "name": "opening"});
        let [empty_scene, standby_scene] = [json!({"aoi": {}}), hosts.clone()]
            .map(|hosts| json!({"op": "set_scene", "name": "opening", "scene": {"hosts": hosts}}));
        let replacement = ["remove_host", "add_host"].map(|op| json!({"op": op, "host": "aoi"}));
        let talk = json!({"op": "subscribe", "host": "aoi", "track": "mc/voice", "bus": "monitor"});
        let priority =
            json!({"op": "subscribe", "host": "aoi", "track": "mc/voice", "priority": 1});
        for (changes, expected) in [
            (vec![&standby], &[(true, Bus::Program)][..]),
            (vec![&take], &[(true, Bus::Program)]),
            (vec![&take, &removal], &[]),
            (vec![&take, &empty_scene], &[(true, Bus::Program)]),
            (vec![&standby, &talk, &priority], &[(true, Bus::Program)]),
            (vec![&empty_scene, &take, &standby_scene], &[]),
            (vec![&standby, &replacement[0], &replacement[1]], &[]),
            (vec![], &[]),
        ] {
            let setup = [
                json!({"op": "add_host", "host": "aoi"}),
                json!({"op": "add_host", "host": "mc"}),
                json!({"op": "add_track", "track": "mc/voice", "kind": "audio", "bitrate_bps": 64_000}),
                json!({"op": "set_scene", "name": "opening", "scene": {"hosts": hosts}}),
            ];
            let operations = json!(Vec::from_iter(setup.iter().chain(changes)));
            let mut operations: Vec<Operation> = serde_json::from_value(operations).unwrap();
            let (mut manifest, mut history) = (Manifest::default(), Vec::new());
            for listeners in [BTreeSet::from(["aoi"]), BTreeSet::new()] {
                if !operations.is_empty() {
                    manifest = manifest.apply_operations(&operations).unwrap();
                }
                let (version, timestamp_us, author) = Default::default();
                history.push(HistoryEntry { version, timestamp_us, author, operations });
                let (view, track) = (ManifestView::from(&manifest), "mc/voice".into());
                let change = set_listeners(&view, &history, track, listeners, &mut Vec::new());
                operations = change.unwrap().operations;
            }
            let view = ManifestView::from(&manifest.apply_operations(&operations).unwrap());
            let actual = view.subscriptions.iter().map(|it| (it.standby, it.bus));
            assert_eq!(Vec::from_iter(actual), expected);
        }
    }

    #[test]
    #[should_panic(expected = "talk stop has deleted the standby subscription")]
    fn known_issue_talk_stop_deletes_a_standby_subscription_that_the_history_has_evicted() {
        let operations: Vec<Operation> = serde_json::from_value(json!([
            {"op": "add_host", "host": "aoi"},
            {"op": "add_host", "host": "mc"},
            {"op": "add_track", "track": "mc/voice", "kind": "audio", "bitrate_bps": 64_000},
            {"op": "subscribe", "host": "aoi", "track": "mc/voice", "standby": true},
            {"op": "subscribe", "host": "aoi", "track": "mc/voice", "bus": "monitor"},
        ]))
        .unwrap();
        let view = ManifestView::from(&Manifest::default().apply_operations(&operations).unwrap());
        let is_restored = was_on_standby(&view, &[], &view.subscriptions[0]);
        assert!(is_restored, "talk stop has deleted the standby subscription");
    }
}
