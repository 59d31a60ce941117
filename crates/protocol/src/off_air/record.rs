//! What was hidden from whom, and until when. See `journal/off-air-record.md`.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::hash_names;
use crate::ids::{HostId, TrackId};
use crate::manifest::{Bus, Manifest, Track, TrackKind};
use crate::time::SessionTimestamp;

/// The end of a period that lasts.
pub const ONGOING: SessionTimestamp = SessionTimestamp(u64::MAX);
/// Other hosts take an encoder to hold nothing older. It is five times the greatest `max_input_delay`,
/// which leaves room for an encoder's stalls and for an end of hiding that was saved late.
const MAX_MOVED_CONTENT_AGE_US: u64 = 300_000_000;
const MAX_FORMER_TRACKS: usize = 1024;
/// These bound the size of a `Hello`.
const MAX_REPORTED_TRACKS: usize = 128;
const MAX_REPORTED_MONITOR_PERIODS: usize = 256;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Audience {
    /// The broadcast, the outputs and the recordings of the track's own host.
    Publisher,
    Subscriber(HostId),
}

/// The directors keep it, and hosts repeat [`Self::record_change`] on the copy in their snapshot. The
/// directors use the time at which a change was proposed, and a host that at which it learns of it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OffAirRecord {
    /// A track without an entry was never hidden.
    pub tracks: BTreeMap<TrackId, HidingEnds>,
    /// Oldest first.
    former_tracks: Vec<FormerTrack>,
    /// By `TrackKind` and publisher, when a recently hidden track was last removed.
    #[serde(default)]
    removal_times: [BTreeMap<HostId, SessionTimestamp>; 2],
}

/// When each way of hiding a track last ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HidingEnds {
    /// An edit that the track's list lacks, because a removal or a restore has dropped it.
    pub edit: Option<SessionTimestamp>,
    host_break: Option<SessionTimestamp>,
    talkback: Option<SessionTimestamp>,
    /// By subscriber.
    monitor_periods: BTreeMap<HostId, MonitorPeriod>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct MonitorPeriod {
    end: SessionTimestamp,
    /// A route outlasts its subscription, so the track stays hidden while this is false.
    is_on_program: bool,
}

/// A removed track or an ended break, whose encoder may continue on a track that is added.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerTrack {
    host_hash: u64,
    /// Equals `host_hash` for a break.
    name_hash: u64,
    kind: TrackKind,
    removed_at: SessionTimestamp,
    ends: HidingEnds,
}

impl HidingEnds {
    fn find_latest_end(&self) -> Option<SessionTimestamp> {
        let monitor_end = self.monitor_periods.values().map(|period| period.end).max();
        self.edit.max(self.host_break).max(self.talkback).max(monitor_end)
    }

    /// Takes the later of each end, where those of `other` count as at most `limit`.
    fn merge_ends(&mut self, other: &Self, limit: SessionTimestamp) {
        self.edit = self.edit.max(other.edit.min(Some(limit)));
        self.host_break = self.host_break.max(other.host_break.min(Some(limit)));
        self.talkback = self.talkback.max(other.talkback.min(Some(limit)));
        for (host, period) in &other.monitor_periods {
            let period = MonitorPeriod { end: period.end.min(limit), ..*period };
            let entry = self.monitor_periods.entry(*host).or_insert(period);
            entry.end = entry.end.max(period.end);
        }
    }

    /// Raises each end that is later than in `known` to at least `now`.
    fn postpone_new_ends(&mut self, known: &Self, now: SessionTimestamp) {
        let postpone = |end: Option<_>, known| if end > known { end.max(Some(now)) } else { end };
        self.edit = postpone(self.edit, known.edit);
        self.host_break = postpone(self.host_break, known.host_break);
        self.talkback = postpone(self.talkback, known.talkback);
        for (host, period) in &mut self.monitor_periods {
            let known_end = known.monitor_periods.get(host).map(|it| it.end);
            period.end = postpone(Some(period.end), known_end).unwrap_or(now);
        }
    }

    fn update_periods(&mut self, manifest: &Manifest, track: &Track, now: SessionTimestamp) {
        let select_end =
            |end: Option<_>, lasts| if lasts { Some(ONGOING) } else { end.min(Some(now)) };
        let is_in_break =
            track.kind == TrackKind::Audio && manifest.breaks.contains(track.publisher);
        self.host_break = select_end(self.host_break, is_in_break);
        self.talkback = select_end(self.talkback, manifest.is_talkback(track));
        self.monitor_periods.retain(|host, period| {
            let is_on_program = track.subscriptions.contains_key(host);
            *period = MonitorPeriod { end: period.end.min(now), is_on_program };
            manifest.hosts.contains_key(host)
        });
        for (host, _) in track.subscriptions.iter().filter(|(_, it)| it.bus == Bus::Monitor) {
            self.monitor_periods
                .insert(*host, MonitorPeriod { end: ONGOING, is_on_program: false });
        }
    }
}

impl FormerTrack {
    /// Returns whether this is `track`, and was removed while an edit hid its content.
    pub(super) fn was_removed_under_edit(&self, track: &Track) -> bool {
        self.ends.edit == Some(self.removed_at)
            && (self.kind, self.name_hash) == (track.kind, hash_names(&[&track.name]))
    }
}

impl OffAirRecord {
    /// Returns the last capture time that the program of `audience` must not play. Edits are
    /// separate, because what they hide leaves no publisher.
    pub fn find_end(&self, track: TrackId, audience: Audience) -> Option<SessionTimestamp> {
        let ends = self.tracks.get(&track)?;
        let Audience::Subscriber(host) = audience else { return ends.host_break };
        let period = ends.monitor_periods.get(&host);
        let monitor_end = period.map(|it| if it.is_on_program { it.end } else { ONGOING });
        ends.host_break.max(ends.talkback).max(monitor_end)
    }

    /// Decides whether `audience` may air a frame that was captured no earlier than `captured_at`.
    pub fn select_bus(
        &self,
        track: TrackId,
        audience: Audience,
        captured_at: SessionTimestamp,
    ) -> Bus {
        if Some(captured_at) <= self.find_end(track, audience) {
            Bus::Monitor
        } else {
            Bus::Program
        }
    }

    /// Returns whether such a frame may hold talkback, which a recording omits.
    pub fn is_talkback(&self, track: TrackId, captured_at: SessionTimestamp) -> bool {
        self.tracks.get(&track).is_some_and(|ends| Some(captured_at) <= ends.talkback)
    }

    /// Returns the last removal of a track with an entry that `id` has not inherited. Those of its
    /// kind count that were its host's, and the recently hidden ones of every other host.
    pub fn find_former_end(&self, manifest: &Manifest, id: TrackId) -> Option<SessionTimestamp> {
        let (track, own_ends) = (manifest.tracks.get(&id)?, self.tracks.get(&id));
        let is_new = |former: &&FormerTrack| {
            let mut merged = own_ends.cloned().unwrap_or_default();
            merged.merge_ends(&former.ends, ONGOING);
            own_ends != Some(&merged)
        };
        let formers = iter_former_tracks(&self.former_tracks, manifest, track).filter(is_new);
        let removals = self.removal_times[track.kind as usize].iter();
        let other_hosts = removals.filter(|(host, _)| **host != track.publisher);
        formers.map(|former| former.removed_at).chain(other_hosts.map(|(_, time)| *time)).max()
    }

    /// Records that a recently hidden track of each publisher and kind in `removals` was removed at `now`.
    pub fn record_removals(&mut self, removals: &[(HostId, TrackKind)], now: SessionTimestamp) {
        for (host, kind) in removals {
            let times = &mut self.removal_times[*kind as usize];
            times.retain(|_, time| is_recent(*time, now));
            times.insert(*host, now);
        }
    }

    /// `find_edit_end` returns until when the edits of a removed track hid its content.
    /// Returns the publishers and kinds of the removed tracks that were recently hidden.
    pub fn record_change(
        &mut self,
        [previous, next]: [&Manifest; 2],
        now: SessionTimestamp,
        find_edit_end: impl Fn(TrackId) -> Option<SessionTimestamp>,
    ) -> Vec<(HostId, TrackKind)> {
        let mut removals = Vec::new();
        for (id, track) in previous.tracks.iter().filter(|(id, _)| !next.tracks.contains_key(id)) {
            let latest_end = self.remove_track(previous, *id, now, find_edit_end(*id));
            let removal = (track.publisher, track.kind);
            if latest_end.is_some_and(|end| is_recent(end, now)) && !removals.contains(&removal) {
                removals.push(removal);
            }
        }
        self.record_removals(&removals, now);
        for (id, host) in previous.hosts.iter().filter(|(id, _)| previous.breaks.contains(**id)) {
            if !(next.hosts.contains_key(id) && next.breaks.contains(*id)) {
                let ends = HidingEnds { host_break: Some(now), ..HidingEnds::default() };
                self.insert_former_track(
                    [hash_names(&[&host.name]); 2],
                    TrackKind::Audio,
                    &ends,
                    now,
                );
            }
        }
        let added = next.tracks.range(previous.next_track_id..).map(|(id, _)| (*id, true));
        self.inherit_ends(next, added.collect(), now);
        removals
    }

    /// Returns when the track was last hidden.
    fn remove_track(
        &mut self,
        manifest: &Manifest,
        id: TrackId,
        now: SessionTimestamp,
        edit_end: Option<SessionTimestamp>,
    ) -> Option<SessionTimestamp> {
        let (track, mut ends) =
            (&manifest.tracks[&id], self.tracks.remove(&id).unwrap_or_default());
        ends.edit = ends.edit.max(edit_end);
        ends.monitor_periods
            .retain(|host, _| track.kind == TrackKind::Audio && !manifest.is_monitor(*host));
        if ends != HidingEnds::default() {
            let names = [&manifest.hosts[&track.publisher].name, &track.name];
            self.insert_former_track(names.map(|name| hash_names(&[name])), track.kind, &ends, now);
        }
        ends.find_latest_end()
    }

    fn insert_former_track(
        &mut self,
        [host_hash, name_hash]: [u64; 2],
        kind: TrackKind,
        ends: &HidingEnds,
        removed_at: SessionTimestamp,
    ) {
        let mut former =
            FormerTrack { host_hash, name_hash, kind, removed_at, ends: HidingEnds::default() };
        former.ends.merge_ends(ends, removed_at);
        let is_same = |it: &mut FormerTrack| {
            (it.host_hash, it.name_hash, it.kind) == (host_hash, name_hash, kind)
        };
        for earlier in self.former_tracks.extract_if(.., is_same) {
            former.removed_at = former.removed_at.max(earlier.removed_at);
            former.ends.merge_ends(&earlier.ends, ONGOING);
        }
        self.former_tracks.push(former);
    }

    /// Gives each of `heirs` the ends of the former track with its name. If its flag says that it may
    /// be a rename, it also gets those of its host's others. Then applies the state of `manifest`.
    fn inherit_ends(
        &mut self,
        manifest: &Manifest,
        heirs: Vec<(TrackId, bool)>,
        now: SessionTimestamp,
    ) {
        for (id, _) in &heirs {
            let (track, ends) = (&manifest.tracks[id], self.tracks.entry(*id).or_default());
            let name = (track.kind, hash_names(&[&track.name]));
            let namesakes = self.former_tracks.extract_if(.., |it| (it.kind, it.name_hash) == name);
            namesakes.for_each(|former| ends.merge_ends(&former.ends, now));
        }
        for (id, _) in heirs.iter().filter(|(_, may_be_renamed)| *may_be_renamed) {
            let (track, ends) = (&manifest.tracks[id], self.tracks.entry(*id).or_default());
            let formers = iter_former_tracks(&self.former_tracks, manifest, track);
            formers.for_each(|former| ends.merge_ends(&former.ends, now));
        }
        self.former_tracks.drain(..self.former_tracks.len().saturating_sub(MAX_FORMER_TRACKS));
        for (id, track) in &manifest.tracks {
            let mut ends = self.tracks.remove(id).unwrap_or_default();
            ends.update_periods(manifest, track, now);
            self.tracks.extend((ends != HidingEnds::default()).then_some((*id, ends)));
        }
    }

    /// Keeps the later ends of `earlier`, a host's previous copy. The periods that lasted in it, and
    /// those that it lacks, end no earlier than `now`, because their ends may have been saved late.
    pub fn merge_copy(&mut self, earlier: &Self, now: SessionTimestamp) {
        let never_hidden = HidingEnds::default();
        for (id, ends) in &mut self.tracks {
            let known = earlier.tracks.get(id).unwrap_or(&never_hidden);
            ends.postpone_new_ends(known, now);
            ends.merge_ends(known, now);
        }
        for (times, known_times) in self.removal_times.iter_mut().zip(&earlier.removal_times) {
            for (host, time) in times.iter_mut().filter(|(_, time)| is_recent(**time, now)) {
                let known_time = known_times.get(host).filter(|known| **known >= *time);
                *time = known_time.map_or(now, |known| now.min(*known)).max(*time);
            }
        }
    }

    /// Omits the former tracks of other hosts, which their publishers apply.
    pub fn select_for_host(&self, host: &str) -> Self {
        let host_hash = hash_names(&[host]);
        let former_tracks = self.former_tracks.iter().filter(|it| it.host_hash == host_hash);
        Self {
            tracks: self.tracks.clone(),
            former_tracks: former_tracks.cloned().collect(),
            removal_times: self.removal_times.clone(),
        }
    }

    /// Lists the current and the latest former tracks of `host` by name, which a restore keeps.
    /// `find_clear` returns when the last cleared edit of a current track ended.
    pub fn create_report(
        &self,
        manifest: &Manifest,
        host: &str,
        find_clear: impl Fn(TrackId) -> Option<SessionTimestamp>,
    ) -> Vec<FormerTrack> {
        let mut record = self.select_for_host(host);
        let host = manifest.find_host(host);
        for (id, _) in manifest.tracks.iter().filter(|(_, track)| Some(track.publisher) == host) {
            record.remove_track(manifest, *id, ONGOING, find_clear(*id));
        }
        let mut period_count = 0;
        let newest = record.former_tracks.into_iter().rev().take(MAX_REPORTED_TRACKS);
        Vec::from_iter(newest.map(|mut former| {
            former.ends.monitor_periods.retain(|_, _| {
                period_count += 1;
                period_count <= MAX_REPORTED_MONITOR_PERIODS
            });
            former
        }))
    }

    /// Merges the `report` of `host`, whose last manifest lacked the tracks for which `is_returned` holds.
    pub fn merge_report(
        &mut self,
        (manifest, host): (&Manifest, HostId),
        report: &[FormerTrack],
        now: SessionTimestamp,
        is_returned: impl Fn(&Track) -> bool,
    ) {
        let host_hash = hash_names(&[&manifest.hosts[&host].name]);
        for former in report.iter().take(MAX_REPORTED_TRACKS).rev() {
            let removed_at = former.removed_at.min(now);
            self.insert_former_track(
                [host_hash, former.name_hash],
                former.kind,
                &former.ends,
                removed_at,
            );
        }
        let tracks = manifest.tracks.iter().filter(|(_, track)| track.publisher == host);
        self.inherit_ends(manifest, tracks.map(|(id, it)| (*id, is_returned(it))).collect(), now);
    }
}

/// Returns whether an encoder may still hold at `now` what it captured at `time`.
fn is_recent(time: SessionTimestamp, now: SessionTimestamp) -> bool {
    now.0.saturating_sub(time.0) <= MAX_MOVED_CONTENT_AGE_US
}

/// Iterates over the former tracks with the host and the kind of `track`.
fn iter_former_tracks<'a>(
    former_tracks: &'a [FormerTrack],
    manifest: &Manifest,
    track: &Track,
) -> impl Iterator<Item = &'a FormerTrack> + use<'a> {
    let key = (hash_names(&[&manifest.hosts[&track.publisher].name]), track.kind);
    former_tracks.iter().filter(move |it| (it.host_hash, it.kind) == key)
}
