//! A manifest under change, and the operations on hosts and tracks.

use std::collections::BTreeMap;
use std::ops::Bound;

use super::entry_counter::EntryCounter;
use super::removals::Removals;
use crate::ids::{HostId, TrackId};
use crate::layout::Layout;
use crate::limits::{
    MAX_HOSTS_PER_SESSION, MAX_RENDITIONS_PER_TRACK, MAX_TRACKS_PER_HOST, RENDITION_PIXEL_RANGE,
};
use crate::manifest::{Host, HostRole, Manifest, Rendition, SceneSubscription, Track, TrackKind};
use crate::operation::Operation;
use crate::validation::{InvalidValue, validate_name, validate_range};

const MAX_BITRATE_BPS: u64 = 1_000_000_000;
const MAX_INPUT_DELAY_MS: u64 = 60_000;
const MAX_UPLINK_BPS: u64 = 1_000_000_000_000;

pub(super) type Result<T = ()> = std::result::Result<T, InvalidValue>;

/// The next version of a manifest, with its hosts and tracks indexed by name.
pub(super) struct Draft<'a> {
    pub manifest: Manifest,
    host_ids: BTreeMap<&'a str, HostId>,
    track_ids: BTreeMap<&'a str, TrackId>,
    /// Includes each track that a host subscribes to. Built by the first `take_scene`.
    pub subscribed_tracks: Option<BTreeMap<HostId, Vec<TrackId>>>,
    /// At least the entries of all scenes, as it ignores removals. Counted by the first `set_scene`.
    pub scene_entry_count: Option<usize>,
    /// Built once `scene_entry_count` exceeds the limit.
    pub entry_counter: Option<EntryCounter>,
    /// Must be flushed at the end of the change.
    pub pending_removals: Removals<'a>,
    /// See [`Manifest::apply_with_rules`].
    pub standby_ends_talkback: bool,
}

impl<'a> Draft<'a> {
    pub fn new(base: &'a Manifest) -> Self {
        Self {
            manifest: Manifest {
                version: base.version.saturating_add(1),
                hosts_on_scene: Some(base.list_hosts_on_scene()),
                ..base.clone()
            },
            host_ids: base.iter_crew_hosts().map(|(id, host)| (&*host.name, *id)).collect(),
            track_ids: base.tracks.iter().map(|(id, track)| (&*track.name, *id)).collect(),
            subscribed_tracks: None,
            scene_entry_count: None,
            entry_counter: None,
            pending_removals: Removals::default(),
            standby_ends_talkback: false,
        }
    }

    pub fn apply_operation(&mut self, operation: &'a Operation) -> Result {
        match operation {
            Operation::AddHost { host, role, private } => self.add_host(host, *role, *private),
            Operation::UpdateHost { host, role, private, uplink_bps } => {
                self.update_host(host, *role, *private, *uplink_bps)
            }
            Operation::StartRecording { host } => self.start_recording(host.as_deref()),
            Operation::StopRecording { host } => self.stop_recording(host.as_deref()),
            Operation::RemoveHost { host } => self.remove_host(host),
            Operation::AddTrack { track, kind, bitrate_bps, renditions } => {
                self.add_track(track, *kind)?;
                self.set_bitrates(track, *bitrate_bps, renditions)
            }
            Operation::UpdateTrack { track, bitrate_bps, renditions } => {
                self.set_bitrates(track, *bitrate_bps, renditions)
            }
            Operation::SetInputDelay { track, max_input_delay_ms: delay_ms } => {
                let track = self.get_track_mut(self.resolve_track("track", track)?);
                track.input.max_delay_ms = *delay_ms;
                validate_range("max_input_delay_ms", *delay_ms, 0..=MAX_INPUT_DELAY_MS)
            }
            Operation::ConfirmInput { track } => {
                self.get_track_mut(self.resolve_track("track", track)?).input.confirmation_count +=
                    1;
                Ok(())
            }
            Operation::RemoveTrack { track } => self.remove_track(track),
            Operation::Subscribe { host, track, priority, standby, quality, bus } => {
                let (priority, standby, quality, bus) = (*priority, *standby, *quality, *bus);
                let track = track.clone();
                self.subscribe_host(
                    host,
                    &SceneSubscription { track, priority, standby, quality, bus },
                )
            }
            Operation::Unsubscribe { host, track } => self.remove_subscription(host, track),
            Operation::SetLayout { host, layout } => self.set_layout(host, layout),
            Operation::SetScene { name, scene } => self.set_scene(name, scene),
            Operation::RemoveScene { name } => self.remove_scene(name),
            Operation::TakeScene { name } => self.take_scene(name),
            Operation::EnterScene { host } => self.enter_scene(host),
            Operation::LeaveScene { host } => self.leave_scene(host),
            Operation::StartBreak { host } => self.set_break(host.as_deref(), true),
            Operation::EndBreak { host } => self.set_break(host.as_deref(), false),
        }
    }

    fn set_break(&mut self, host: Option<&str>, is_in_break: bool) -> Result {
        let host = host.map(|name| self.resolve_host(name)).transpose()?;
        self.manifest.breaks.set_state(host, is_in_break);
        Ok(())
    }

    /// Refuses a monitor, whose role, subscriptions and layout are not the crew's to set.
    pub fn resolve_host(&self, name: &str) -> Result<HostId> {
        let id = self.resolve_any_host(name)?;
        if self.manifest.is_monitor(id) {
            return Err(InvalidValue::new("host", name, "is a monitor, which can only be removed"));
        }
        Ok(id)
    }

    fn resolve_any_host(&self, name: &str) -> Result<HostId> {
        let id = self.host_ids.get(name).copied();
        id.ok_or_else(|| InvalidValue::new("host", name, "is not a host of the session"))
    }

    pub fn resolve_track(&self, parameter: &str, name: &str) -> Result<TrackId> {
        let id = self.track_ids.get(name).copied();
        id.ok_or_else(|| InvalidValue::new(parameter, name, "is not a HOST/TRACK of the session"))
    }

    pub fn get_track_mut(&mut self, id: TrackId) -> &mut Track {
        self.manifest.tracks.get_mut(&id).expect("track_ids lists existing tracks only")
    }

    fn add_host(&mut self, name: &'a str, role: HostRole, private: bool) -> Result {
        validate_name("host", name)?;
        let id = self.manifest.next_host_id;
        if self.host_ids.insert(name, id).is_some() {
            return Err(InvalidValue::new("host", name, "already exists"));
        }
        if self.host_ids.len() > MAX_HOSTS_PER_SESSION {
            let reason = format!("exceeds the limit of {MAX_HOSTS_PER_SESSION} hosts per session");
            return Err(InvalidValue::new("host", name, reason));
        }
        validate_range("host_id", id.0, 0..=u32::MAX - 1)?;
        self.manifest.next_host_id.0 += 1;
        let host = Host {
            name: name.to_owned(),
            role,
            private,
            layout: Layout::default(),
            uplink_bps: None,
            take_number: None,
        };
        self.manifest.hosts.insert(id, host);
        Ok(())
    }

    fn update_host(
        &mut self,
        name: &str,
        role: Option<HostRole>,
        private: Option<bool>,
        uplink_bps: Option<u64>,
    ) -> Result {
        let id = self.resolve_host(name)?;
        if role == Some(HostRole::Monitor) {
            return Err(InvalidValue::new("host", name, "exists, and cannot become a monitor"));
        }
        if role == Some(HostRole::Relay) && self.has_media(id, name) {
            let reason =
                "has tracks or subscriptions, now or in a scene, which a relay node cannot";
            return Err(InvalidValue::new("host", name, reason));
        }
        let host = self.manifest.hosts.get_mut(&id).expect("host_ids lists existing hosts only");
        host.role = role.unwrap_or(host.role);
        host.private = private.unwrap_or(host.private);
        if let Some(uplink_bps) = uplink_bps {
            validate_range("uplink_bps", uplink_bps, 0..=MAX_UPLINK_BPS)?;
            host.uplink_bps = (uplink_bps > 0).then_some(uplink_bps);
        }
        Ok(())
    }

    fn has_media(&mut self, id: HostId, name: &str) -> bool {
        let Manifest { tracks, scenes, .. } = &mut self.manifest;
        let mut scene_hosts = scenes.iter_mut().filter_map(|(scene_name, scene)| {
            let host = scene.hosts.get_mut(name)?;
            self.pending_removals.prune_subscriptions(scene_name, host);
            (!self.pending_removals.is_stale_host(scene_name, name)).then_some(host)
        });
        tracks.values().any(|track| track.publisher == id || track.subscriptions.contains_key(&id))
            || scene_hosts.any(|host| !host.subscriptions.is_empty())
    }

    fn remove_host(&mut self, name: &'a str) -> Result {
        let id = self.resolve_any_host(name)?;
        for track in Vec::from_iter(self.list_track_names(name)) {
            self.remove_track(track)?;
        }
        self.pending_removals.record_removed_host(name);
        self.entry_counter.iter_mut().for_each(|counter| counter.remove_host(name));
        for track in self.manifest.tracks.values_mut() {
            track.subscriptions.remove(&id);
        }
        self.manifest.hosts.remove(&id);
        self.manifest.hosts_on_scene.get_or_insert_default().remove(&id);
        self.manifest.breaks.remove_exception(id);
        self.host_ids.remove(name);
        Ok(())
    }

    fn list_track_names(&self, publisher: &str) -> impl Iterator<Item = &'a str> {
        let prefix = format!("{publisher}/");
        let tracks = self.track_ids.range::<str, _>((Bound::Included(&*prefix), Bound::Unbounded));
        tracks.map(|(name, _)| *name).take_while(move |name| name.starts_with(&prefix))
    }

    fn add_track(&mut self, name: &'a str, kind: TrackKind) -> Result {
        let reject = |reason: &str| InvalidValue::new("track", name, reason);
        let (host_name, local_name) =
            name.split_once('/').ok_or_else(|| reject("must have the form HOST/TRACK"))?;
        let publisher = self
            .resolve_host(host_name)
            .map_err(|error| reject(&format!("has an unknown publisher: {error}")))?;
        validate_name("TRACK", local_name)
            .map_err(|error| reject(&format!("is not a valid HOST/TRACK: {error}")))?;
        if self.manifest.hosts[&publisher].role == HostRole::Relay {
            return Err(reject("belongs to a relay node, which cannot publish"));
        }
        let id = self.manifest.next_track_id;
        if self.track_ids.insert(name, id).is_some() {
            return Err(reject("already exists"));
        }
        if self.list_track_names(host_name).count() > MAX_TRACKS_PER_HOST {
            return Err(reject(&format!(
                "exceeds the limit of {MAX_TRACKS_PER_HOST} tracks per host"
            )));
        }
        validate_range("track_id", id.0, 0..=u32::MAX - 1)?;
        self.manifest.next_track_id.0 += 1;
        let track = Track {
            name: name.to_owned(),
            publisher,
            kind,
            bitrate_bps: 0,
            renditions: Vec::new(),
            subscriptions: BTreeMap::new(),
            input: Default::default(),
        };
        self.manifest.tracks.insert(id, track);
        Ok(())
    }

    fn set_bitrates(&mut self, name: &str, bitrate_bps: u64, renditions: &[Rendition]) -> Result {
        let track = self.get_track_mut(self.resolve_track("track", name)?);
        validate_range("bitrate_bps", bitrate_bps, 1..=MAX_BITRATE_BPS)?;
        if track.kind == TrackKind::Audio && !renditions.is_empty() {
            return Err(InvalidValue::new("track", name, "is audio, which has no renditions"));
        }
        validate_range("renditions.length", renditions.len(), 0..=MAX_RENDITIONS_PER_TRACK)?;
        for (index, rendition) in renditions.iter().enumerate() {
            validate_rendition(rendition, &renditions[..index], bitrate_bps)
                .map_err(|error| error.nest_in(format_args!("renditions[{index}]")))?;
        }
        track.bitrate_bps = bitrate_bps;
        track.renditions = renditions.to_vec();
        track.renditions.sort_by_key(|rendition| std::cmp::Reverse(rendition.bitrate_bps));
        Ok(())
    }

    fn remove_track(&mut self, name: &'a str) -> Result {
        self.manifest.tracks.remove(&self.resolve_track("track", name)?);
        self.track_ids.remove(name);
        self.pending_removals.record_removed_track(name);
        self.entry_counter.iter_mut().for_each(|counter| counter.remove_track(name));
        Ok(())
    }
}

fn validate_rendition(
    rendition: &Rendition,
    earlier: &[Rendition],
    full_bitrate_bps: u64,
) -> Result {
    validate_name("name", &rendition.name)?;
    if earlier.iter().any(|other| other.name == rendition.name) {
        return Err(InvalidValue::new("name", &rendition.name, "must be unique in the track"));
    }
    if let Some(size) = rendition.size {
        validate_range("size.width", size.width, RENDITION_PIXEL_RANGE)?;
        validate_range("size.height", size.height, RENDITION_PIXEL_RANGE)?;
    }
    validate_range("bitrate_bps", rendition.bitrate_bps, 1..=full_bitrate_bps - 1)
}
