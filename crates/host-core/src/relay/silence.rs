//! Shares the loss of a supplier, or this host's exit, with the peers that get no media from it.
//!
//! The director needs the reports of a majority, and a link without media times out up to 600 ms
//! later than one with fast heartbeats, and an idle one later still. See `journal/host-liveness.md`
//! and `journal/idle-links.md`.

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
/// Within this time a host announces at most one silent peer that sent no fast heartbeats, since one
/// that is cut off loses them all.
const SLOW_ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(250);
/// A probe that observations have started fails within this time.
const PROBE_DURATION: Duration = Duration::from_secs(1);
/// Covers the handover and the plan that follows the exit.
const EXIT_NOTICE_LIFETIME: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct SilenceObservations {
    /// By suspect and observer, which are both peers.
    arrival_times: BTreeMap<(HostId, HostId), MonotonicTime>,
    /// By suspect, when enough observers last reported it.
    probe_times: BTreeMap<HostId, MonotonicTime>,
    next_slow_announcement_at: Option<MonotonicTime>,
    /// By peer, when it announced its own exit.
    exit_notice_times: BTreeMap<HostId, MonotonicTime>,
}

impl SilenceObservations {
    /// Tells every reachable peer that `suspect` is silent, if their own links may show that later.
    pub fn announce_silence(&mut self, links: &mut Links, suspect: HostId) {
        let Some(link) = links.endpoint.get_link_status(suspect) else { return };
        if !link.fast_heartbeats {
            let is_known = self
                .probe_times
                .get(&suspect)
                .is_some_and(|time| links.now - *time < PROBE_DURATION);
            if is_known
                || !links.endpoint.slows_idle_links()
                || Some(links.now) < self.next_slow_announcement_at
            {
                return;
            }
            self.next_slow_announcement_at = Some(links.now + SLOW_ANNOUNCEMENT_INTERVAL);
        }
        broadcast_silence(links, suspect);
    }

    /// Returns whether `host` has announced its exit within `EXIT_NOTICE_LIFETIME`.
    pub fn is_leaving(&self, now: MonotonicTime, host: HostId) -> bool {
        self.exit_notice_times.get(&host).is_some_and(|time| now - *time < EXIT_NOTICE_LIFETIME)
    }

    /// Probes `suspect` once enough peers have lost it.
    pub fn handle_observation(&mut self, links: &mut Links, observer: HostId, suspect: HostId) {
        if observer == suspect {
            self.exit_notice_times.retain(|_, time| links.now - *time < EXIT_NOTICE_LIFETIME);
            self.exit_notice_times.insert(suspect, links.now);
            return;
        }
        if !links.is_reachable(suspect) {
            return;
        }
        self.arrival_times.retain(|_, time| links.now - *time < OBSERVATION_LIFETIME);
        self.arrival_times.insert((suspect, observer), links.now);
        let observers = self.arrival_times.keys().filter(|(host, _)| *host == suspect);
        if observers.count() >= MIN_OBSERVER_COUNT {
            self.probe_times.retain(|_, time| links.now - *time < PROBE_DURATION);
            self.probe_times.insert(suspect, links.now);
            links.verify_liveness(suspect);
        }
    }
}

pub(super) fn broadcast_silence(links: &mut Links, host: HostId) {
    let peers = links.endpoint.iter_peers().filter(|peer| links.is_reachable(*peer));
    for peer in Vec::from_iter(peers) {
        links.send_observation(peer, Observation::Silence(host));
    }
}
