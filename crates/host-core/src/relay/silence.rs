//! Shares the loss of a supplier with the peers that get no media from it.
//!
//! The director needs the reports of a majority, and a link without media times out up to 600 ms
//! later than one with fast heartbeats. See `journal/host-liveness.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::time::MonotonicTime;

use crate::links::Links;
use crate::message::Observation;

/// Loss bursts silence single links, and a probe that meets one causes a false suspicion.
const MIN_OBSERVER_COUNT: usize = 3;
/// Covers the range of the fast timeout and of the one-way delays.
const OBSERVATION_LIFETIME: Duration = Duration::from_millis(200);

/// Tells every reachable peer that `suspect` is silent, if that sent fast heartbeats.
pub(super) fn announce_silence(links: &mut Links, suspect: HostId) {
    if links.endpoint.get_link_status(suspect).is_some_and(|link| link.fast_heartbeats) {
        let peers = links.endpoint.iter_peers().filter(|peer| links.is_reachable(*peer));
        for peer in Vec::from_iter(peers) {
            links.send_observation(peer, Observation::Silence(suspect));
        }
    }
}

#[derive(Default)]
pub(super) struct SilenceObservations {
    /// By suspect and observer, which are both peers.
    arrival_times: BTreeMap<(HostId, HostId), MonotonicTime>,
}

impl SilenceObservations {
    /// Probes `suspect` once enough peers have lost it.
    pub fn handle_observation(&mut self, links: &mut Links, observer: HostId, suspect: HostId) {
        if !links.is_reachable(suspect) {
            return;
        }
        self.arrival_times.retain(|_, time| links.now - *time < OBSERVATION_LIFETIME);
        self.arrival_times.insert((suspect, observer), links.now);
        let observers = self.arrival_times.keys().filter(|(host, _)| *host == suspect);
        if observers.count() >= MIN_OBSERVER_COUNT {
            links.verify_liveness(suspect);
        }
    }
}
