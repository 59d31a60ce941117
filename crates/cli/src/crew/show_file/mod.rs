//! The TOML show file: a declarative description of a manifest.

mod compaction;
mod diff;
mod expansion;
mod expansion_budget;
#[cfg(test)]
mod group_tests;
mod groups;
mod rendition;
mod shared_layout;
mod spelling;
#[cfg(test)]
mod tests;
mod writer;

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use trackmesh_protocol::api::ManifestView;
use trackmesh_protocol::keys::Secret;
use trackmesh_protocol::keyword::deserialize_keyword;
use trackmesh_protocol::layout::Layout;
use trackmesh_protocol::limits::MAX_SHOW_FILE_BYTES;
use trackmesh_protocol::manifest::{
    Bus, HostRole, Quality, Rendition, SceneSubscription, TrackKind, get_default_input_delay_ms,
};
use trackmesh_protocol::name::fold_name;
use trackmesh_protocol::parse_error::describe_data_error;
use trackmesh_protocol::units::{Bitrate, HumanDuration};
use trackmesh_support::read_limited_text_file;

pub use self::diff::{DiffOptions, ShowDiff};
use self::rendition::ShowRendition;
use self::shared_layout::{LayoutEntry, SharedLayout};

const FORMAT_VERSION: u32 = 1;

/// A file as it is written. `@NAME` may stand for hosts, and a layout may be a name.
type WrittenShow = ShowFile<Option<LayoutEntry>>;
type WrittenHost = ShowHost<Option<LayoutEntry>>;

/// With the default `L`, every host is listed with all that it has.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShowFile<L: Default + PartialEq = Layout> {
    /// [`FORMAT_VERSION`] if absent.
    format_version: Option<u32>,
    /// The scene that was current at the export, whose effects `hosts` therefore includes.
    current_scene: Option<String>,
    /// The hosts that showed a scene at the export, which may have been removed before it.
    #[serde(default, skip_serializing_if = "is_default")]
    hosts_on_scene: Vec<String>,
    /// Identifies what each of them showed, which can outlast `current_scene`.
    #[serde(default, skip_serializing_if = "is_default")]
    composition_digests: BTreeMap<String, String>,
    /// Like `groups` and `layouts`, empty after `expand_groups`.
    #[serde(default, skip_serializing_if = "is_default")]
    seats: BTreeMap<String, String>,
    #[serde(default, skip_serializing_if = "is_default")]
    groups: BTreeMap<String, Vec<String>>,
    #[serde(default, skip_serializing_if = "is_default")]
    layouts: BTreeMap<String, SharedLayout>,
    /// `None` if the file has only scenes.
    hosts: Option<BTreeMap<String, ShowHost<L>>>,
    /// By scene name, then by host name.
    #[serde(default, skip_serializing_if = "is_default")]
    scenes: BTreeMap<String, BTreeMap<String, ShowSceneHost<L>>>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ShowHost<L: Default + PartialEq = Layout> {
    #[serde(deserialize_with = "deserialize_keyword")]
    role: Option<HostRole>,
    private: Option<bool>,
    uplink: Option<ShowBitrate>,
    /// By name without the `HOST/` prefix.
    #[serde(skip_serializing_if = "is_default")]
    tracks: BTreeMap<String, ShowTrack>,
    subscriptions: Subscriptions,
    #[serde(skip_serializing_if = "is_default")]
    layout: L,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ShowTrack {
    #[serde(deserialize_with = "deserialize_keyword")]
    kind: TrackKind,
    bitrate: ShowBitrate,
    #[serde(default, skip_serializing_if = "is_default")]
    renditions: BTreeMap<String, ShowRendition>,
    max_input_delay: Option<HumanDuration>,
}

impl ShowTrack {
    fn get_input_delay_ms(&self) -> u64 {
        let convert = |delay: HumanDuration| delay.0.as_millis().try_into().unwrap_or(u64::MAX);
        self.max_input_delay.map_or_else(get_default_input_delay_ms, convert)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct ShowSceneHost<L: Default + PartialEq = Layout> {
    subscriptions: Subscriptions,
    #[serde(skip_serializing_if = "is_default")]
    layout: L,
}

impl ShowFile {
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        Self::parse_text(&read_limited_text_file(path, MAX_SHOW_FILE_BYTES)?)
            .with_context(|| format!("invalid show file {path:?}"))
    }

    /// Returns the digest of what the current scene gives `host`.
    fn find_scene_digest(&self, host: &str) -> Option<String> {
        let entry = self.scenes.get(self.current_scene.as_ref()?)?.get(host)?;
        Some(compute_program_digest(&entry.subscriptions, &entry.layout))
    }

    fn parse_text(text: &str) -> anyhow::Result<Self> {
        let document: serde_json::Value = toml::from_str(text).map_err(|error| {
            let has_unquoted_name = error.message().contains("unquoted key");
            let hint = if has_unquoted_name {
                "Put quotes around the name: [hosts.\"さくら\"]"
            } else {
                ""
            };
            anyhow!("{error}{hint}")
        })?;
        let deserializer = toml::Deserializer::parse(text)?;
        let mut show: WrittenShow =
            serde_path_to_error::deserialize(deserializer).map_err(|error| {
                let offset = error.inner().span().map_or(0, |span| span.start);
                let line_number = 1 + text[..offset].matches('\n').count();
                let message = error.inner().message();
                let description = describe_data_error("the file", &document, error.path(), message);
                anyhow!("line {line_number}: {description}")
            })?;
        ensure!(
            show.hosts.is_some() || !show.scenes.is_empty(),
            "the file has no hosts and no scenes"
        );
        let version = *show.format_version.get_or_insert(FORMAT_VERSION);
        ensure!(version == FORMAT_VERSION, "format_version={version} must be {FORMAT_VERSION}");
        show.expand_groups()
    }
}

impl From<ManifestView> for ShowFile {
    fn from(manifest: ManifestView) -> Self {
        Self::describe_manifest(manifest, &Self::default())
    }
}

impl ShowFile {
    /// Omits the monitors that `target` does not list, because their processes add and remove them.
    pub fn describe_manifest(manifest: ManifestView, target: &Self) -> Self {
        let is_listed = |name: &str| {
            let folded_name = fold_name(name);
            target.hosts.iter().flatten().any(|(other, _)| fold_name(other) == folded_name)
        };
        let mut hosts = BTreeMap::<String, ShowHost>::new();
        let views = manifest.hosts.into_iter();
        for view in views.filter(|view| view.role != HostRole::Monitor || is_listed(&view.host)) {
            let host = hosts.entry(view.host).or_default();
            host.role = Some(view.role).filter(|role| !is_default(role));
            host.private = view.private.then_some(true);
            host.layout = view.layout;
            host.uplink = view.uplink_bps.map(ShowBitrate);
        }
        for view in manifest.tracks {
            let (host, name) = view.track.split_once('/').unwrap_or_default();
            let renditions = (view.renditions.into_iter())
                .map(|Rendition { name, bitrate_bps, size }| {
                    (name, ShowRendition { bitrate_bps, size })
                })
                .collect();
            let max_input_delay = (view.max_input_delay_ms != get_default_input_delay_ms())
                .then(|| HumanDuration(Duration::from_millis(view.max_input_delay_ms)));
            let bitrate = ShowBitrate(view.bitrate_bps);
            let track = ShowTrack { kind: view.kind, bitrate, renditions, max_input_delay };
            hosts.entry(host.to_owned()).or_default().tracks.insert(name.to_owned(), track);
        }
        for view in manifest.subscriptions {
            hosts.entry(view.host.clone()).or_default().subscriptions.insert(view.into());
        }
        let scenes = manifest.scenes.into_iter().map(|(name, scene)| {
            let hosts = scene.hosts.into_iter().map(|(name, host)| {
                let mut subscriptions = Subscriptions::default();
                for subscription in host.subscriptions {
                    subscriptions.insert(subscription);
                }
                (name, ShowSceneHost { subscriptions, layout: host.layout })
            });
            (name, hosts.collect())
        });
        let mut show = Self {
            format_version: Some(FORMAT_VERSION),
            current_scene: manifest.current_scene,
            hosts_on_scene: manifest.hosts_on_scene,
            scenes: scenes.collect(),
            ..Self::default()
        };
        show.composition_digests = (hosts.iter())
            .filter(|(name, _)| show.hosts_on_scene.contains(name))
            .map(|(name, host)| {
                (name.clone(), compute_program_digest(&host.subscriptions, &host.layout))
            })
            .collect();
        Self { hosts: Some(hosts), ..show }
    }
}

fn compute_composition_digest(subscriptions: &Subscriptions, layout: &Layout) -> String {
    let composition = serde_json::json!([subscriptions, layout]);
    hex::encode(&Secret(composition.to_string()).compute_hash().0[..8])
}

/// Identifies what a host shows, of which its monitor bus is no part.
fn compute_program_digest(subscriptions: &Subscriptions, layout: &Layout) -> String {
    let mut program = subscriptions.clone();
    program.0.retain(|track, _| !subscriptions.is_on_monitor(track));
    compute_composition_digest(&program, layout)
}

/// By track name. In a file, a list of `"HOST/TRACK"` or `{ track, priority, standby, quality, bus }`.
#[derive(Clone, Debug, Default, PartialEq)]
struct Subscriptions(BTreeMap<String, SceneSubscription>);

impl Subscriptions {
    /// Returns the replaced subscription.
    fn insert(&mut self, mut subscription: SceneSubscription) -> Option<SceneSubscription> {
        subscription.bus = subscription.bus.and_then(Bus::omit_default);
        self.0.insert(subscription.track.clone(), subscription)
    }

    fn is_on_monitor(&self, track: &str) -> bool {
        self.0.get(track).is_some_and(|subscription| subscription.bus == Some(Bus::Monitor))
    }
}

impl Serialize for Subscriptions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.values().map(|subscription| match subscription {
            SceneSubscription {
                track,
                priority: 0,
                standby: false,
                quality: Quality::Slot,
                bus: None,
            } => {
                serde_json::json!(track)
            }
            _ => serde_json::json!(subscription),
        }))
    }
}

impl<'de> Deserialize<'de> for Subscriptions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut subscriptions = Self::default();
        for element in Vec::<toml::Value>::deserialize(deserializer)? {
            let subscription = match element {
                toml::Value::String(track) => {
                    SceneSubscription { track, ..SceneSubscription::default() }
                }
                table => table
                    .try_into()
                    .map_err(|error: toml::de::Error| de::Error::custom(error.message()))?,
            };
            if let Some(SceneSubscription { track, .. }) = subscriptions.insert(subscription) {
                return Err(de::Error::custom(format!("track={track:?} is listed twice")));
            }
        }
        Ok(subscriptions)
    }
}

/// Bits per second, written with a unit.
#[derive(Clone, Copy, Debug, PartialEq)]
struct ShowBitrate(u64);

impl Serialize for ShowBitrate {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&Bitrate(self.0))
    }
}

impl<'de> Deserialize<'de> for ShowBitrate {
    /// Encoders take kbps or bps, so a number without a unit is ambiguous.
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match toml::Value::deserialize(deserializer)? {
            toml::Value::String(text) if text.contains(char::is_alphabetic) => {
                text.parse().map(|Bitrate(bps)| Self(bps)).map_err(de::Error::custom)
            }
            value => Err(de::Error::custom(format!(
                "bitrate={value} must be a string with a unit, such as \"1.5 Mbps\" or \"64 kbps\""
            ))),
        }
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
