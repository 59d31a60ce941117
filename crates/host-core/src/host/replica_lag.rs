//! Announces new subscriptions to their publishers, which leave a replica that withholds them.

use std::collections::BTreeSet;
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::manifest::{HostRole, Manifest};
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_transport::{CONGESTED_QUEUE_DELAY, LinkStatus};

use super::member::{Member, Outputs};
use crate::control::IMPAIRMENT_DURATION;
use crate::message::Observation;

/// The hosts that announce to one publisher. At least one must use another replica, and after a
/// rolling restart of three replicas, one of them has two thirds of the hosts.
const ANNOUNCER_COUNT: usize = 16;
/// An update that takes longer causes a ping. Its reply shows that a replica is alive while it
/// waits for the planner, and makes TCP retransmit a lost update.
const PING_DELAY: Duration = Duration::from_millis(50);

impl Member {
    /// Call it after an update has replaced the manifest `previous`.
    pub fn announce_subscriptions(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        previous: &Manifest,
    ) {
        let publishers = find_publishers_of_new_subscriptions(previous, &self.manifest);
        // The replica can also fail between this update and the routes.
        if publishers.contains(&self.host)
            && let Some(round_trip) = outputs.director.round_trip
        {
            self.lag_detector.expect_message(now, round_trip);
            outputs.director.schedule_ping(now + PING_DELAY);
        }
        // Relay nodes are the only peers of a private host.
        let is_relay_node =
            self.manifest.hosts.get(&self.host).is_some_and(|host| host.role == HostRole::Relay);
        let recipients: Vec<HostId> = (self.peers.range(self.host..))
            .chain(self.peers.range(..self.host))
            .map(|(peer, _)| *peer)
            .take(if is_relay_node { usize::MAX } else { ANNOUNCER_COUNT })
            .filter(|peer| publishers.contains(peer))
            .collect();
        let observation = Observation::NewSubscription { manifest_version: self.manifest.version };
        let (mut links, ..) = self.split_media_path(outputs, now);
        for peer in recipients {
            links.send_observation(peer, observation);
        }
    }

    pub fn handle_announced_subscription(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        manifest_version: u64,
    ) {
        if manifest_version > self.manifest.version
            && let Some(round_trip) = outputs.director.round_trip
        {
            self.lag_detector.expect_version(now, round_trip, manifest_version);
            outputs.director.schedule_ping(now + PING_DELAY);
        }
    }

    pub fn check_replica_lag(&mut self, outputs: &mut Outputs, now: MonotonicTime) {
        let links = self.peers.keys().filter_map(|peer| self.endpoint.get_link_status(*peer));
        if self.lag_detector.handle_timeout(now, || are_most_links_impaired(now, links))
            && outputs.director.is_established()
        {
            outputs.disconnect_director();
        }
    }
}

fn find_publishers_of_new_subscriptions(
    previous: &Manifest,
    current: &Manifest,
) -> BTreeSet<HostId> {
    let tracks = current.tracks.iter().filter(|(id, track)| {
        let old_track = previous.tracks.get(id);
        let is_new = |host| old_track.is_none_or(|old| !old.subscriptions.contains_key(host));
        track.subscriptions.keys().any(is_new)
    });
    tracks.map(|(_, track)| track.publisher).collect()
}

/// Only the links from suppliers count, because the others have no current measurements.
fn are_most_links_impaired(now: MonotonicTime, links: impl Iterator<Item = LinkStatus>) -> bool {
    let (impaired, healthy): (Vec<_>, Vec<_>) =
        links.filter(|link| link.fast_heartbeats).partition(|link| {
            link.suspected
                || link.inbound_queue_delay >= CONGESTED_QUEUE_DELAY
                || now < link.outbound_congested_at + IMPAIRMENT_DURATION
        });
    impaired.len() > healthy.len()
}
