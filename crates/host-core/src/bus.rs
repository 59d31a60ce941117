//! Decides which frames a host's broadcast may play.
//!
//! A frame is on the monitor bus if it may have been captured while its publisher or its receiver had
//! the track there. Either may lag behind the manifest or restart, and a receiver gets frames before
//! it knows of its subscription.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trackmesh_protocol::ids::{HostId, TrackId};
use trackmesh_protocol::manifest::{Bus, Manifest, Track, TrackKind};
use trackmesh_protocol::route::Route;
use trackmesh_protocol::time::MonotonicTime;

use crate::segment::Segment;

/// The latest time in which a subscription was on the monitor bus.
#[derive(Clone, Copy)]
struct MonitorPeriod {
    /// `MonotonicTime::MAX` while it lasts.
    end: MonotonicTime,
    /// False also after the subscription was removed, since a route outlasts it.
    has_returned_to_program: bool,
}

/// When this host applied the end of each break and monitor subscription.
#[derive(Clone, Default)]
pub(crate) struct BusHistory {
    manifest: Arc<Manifest>,
    /// By publisher. `MonotonicTime::MAX` while the break lasts.
    break_ends: BTreeMap<HostId, MonotonicTime>,
    /// By track and subscriber, of which this host is the publisher or the subscriber.
    periods: BTreeMap<TrackId, BTreeMap<HostId, MonitorPeriod>>,
}

impl BusHistory {
    pub fn apply_manifest(&mut self, now: MonotonicTime, host: HostId, manifest: &Arc<Manifest>) {
        let previous = std::mem::replace(&mut self.manifest, manifest.clone());
        self.break_ends.retain(|publisher, end| {
            *end = now.min(*end);
            manifest.hosts.contains_key(publisher)
        });
        let in_break = manifest.hosts.keys().filter(|id| manifest.breaks.contains(**id));
        self.break_ends.extend(in_break.map(|id| (*id, MonotonicTime::MAX)));

        self.transfer_removed_periods(&previous);
        for (id, track) in &manifest.tracks {
            let mut periods = self.periods.remove(id).unwrap_or_default();
            periods.retain(|subscriber, period| {
                period.end = now.min(period.end);
                period.has_returned_to_program |= track.subscriptions.contains_key(subscriber);
                manifest.hosts.contains_key(subscriber)
            });
            let subscriptions = match track.publisher == host {
                true => track.subscriptions.range(..),
                false => track.subscriptions.range(host..=host),
            };
            let period = MonitorPeriod { end: MonotonicTime::MAX, has_returned_to_program: false };
            let monitored = subscriptions.filter(|(_, entry)| entry.bus == Bus::Monitor);
            periods.extend(monitored.map(|(subscriber, _)| (*subscriber, period)));
            self.periods.extend((!periods.is_empty()).then_some((*id, periods)));
        }
    }

    /// The encoder of a removed audio track may continue on one that is added, under any name.
    fn transfer_removed_periods(&mut self, previous: &Manifest) {
        let tracks = &self.manifest.tracks;
        let removed = Vec::from_iter(self.periods.extract_if(.., |id, _| !tracks.contains_key(id)));
        for (removed_id, periods) in removed {
            let Some(Track { publisher, kind: TrackKind::Audio, .. }) =
                previous.tracks.get(&removed_id)
            else {
                continue;
            };
            let added = tracks.range(previous.next_track_id..);
            for (id, _) in
                added.filter(|(_, it)| it.publisher == *publisher && it.kind == TrackKind::Audio)
            {
                for (subscriber, period) in &periods {
                    let entry = self.periods.entry(*id).or_default().entry(*subscriber);
                    entry.and_modify(|it| it.end = it.end.max(period.end)).or_insert(*period);
                }
            }
        }
    }

    /// Returns the latest capture time of the audio that the break of its publisher keeps off air.
    fn find_break_end(&self, publisher: HostId, kind: TrackKind) -> Option<MonotonicTime> {
        self.break_ends.get(&publisher).copied().filter(|_| kind == TrackKind::Audio)
    }

    fn iter_monitor_hosts(
        &self,
        track: TrackId,
        earliest_capture: MonotonicTime,
    ) -> impl Iterator<Item = HostId> {
        let periods = self.periods.get(&track).into_iter().flatten();
        (periods.filter(move |(_, it)| !it.has_returned_to_program || earliest_capture <= it.end))
            .map(|(subscriber, _)| *subscriber)
    }

    /// Returns the latest time at which the audio `track` left a monitor bus for a broadcast.
    pub fn find_latest_return(&self, id: TrackId, track: &Track) -> Option<MonotonicTime> {
        let periods = self.periods.get(&id).into_iter().flat_map(BTreeMap::values);
        let returns = periods.filter(|it| it.has_returned_to_program).map(|it| it.end);
        let latest = returns.chain(self.break_ends.get(&track.publisher).copied()).max();
        latest.filter(|end| track.kind == TrackKind::Audio && *end != MonotonicTime::MAX)
    }

    /// Returns the bus of a frame for the readers of its publisher.
    pub fn select_own_bus(&self, track: &Track, earliest_capture: MonotonicTime) -> Bus {
        match self.find_break_end(track.publisher, track.kind) >= Some(earliest_capture) {
            true => Bus::Monitor,
            false => Bus::Program,
        }
    }

    /// Lists the members of `route` whose broadcast must not play a frame that this host publishes.
    pub fn list_monitor_hosts(
        &self,
        route: &Route,
        earliest_capture: MonotonicTime,
    ) -> Vec<HostId> {
        if self.find_break_end(route.publisher(), route.kind) >= Some(earliest_capture) {
            return route.nodes.iter().skip(1).map(|node| node.host).collect();
        }
        let hosts = self.iter_monitor_hosts(route.stream.track, earliest_capture);
        hosts.filter(|host| route.find_index(*host).is_some()).collect()
    }

    /// Returns the bus of a frame of `segment` that `host` has received.
    pub fn select_received_bus(
        &self,
        host: HostId,
        Segment { route, monitor_hosts, input_delay_ms, .. }: &Segment,
        captured_at: MonotonicTime,
    ) -> Bus {
        let earliest_capture = captured_at - Duration::from_millis((*input_delay_ms).into());
        let is_on_monitor = monitor_hosts.contains(&host)
            || self.find_break_end(route.publisher(), route.kind) >= Some(earliest_capture)
            || self.iter_monitor_hosts(route.stream.track, earliest_capture).any(|it| it == host);
        if is_on_monitor { Bus::Monitor } else { Bus::Program }
    }
}
