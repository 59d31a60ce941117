//! The links that one incarnation of a control host would measure in the scenario's network.

use std::collections::BTreeMap;

use trackmesh_protocol::ids::{HostId, Incarnation};
use trackmesh_protocol::measurement::LinkMeasurement;

use super::roster::{Roster, RosterHost};

/// The longest silence timeout of a link that carries media.
const DETECTION_DELAY_US: i64 = 160_000;
/// Each report differs from the previous one, as real ones do.
const MAX_ROUND_TRIP_NOISE_US: i64 = 1000;

struct Link<'a> {
    peer: &'a RosterHost,
    incarnation: Incarnation,
    round_trip_us: i64,
    established_at_us: i64,
}

impl Link<'_> {
    /// Returns when the peer's `incarnation` stops.
    fn find_failure_time_us(&self, start_us: Option<i64>) -> Option<i64> {
        let start_us = start_us?;
        let announced_at_us = self.established_at_us - self.round_trip_us - start_us;
        let mut outages = self.peer.outages.iter();
        let outage =
            outages.find(|outage| outage.end_us.is_none_or(|end| end > announced_at_us))?;
        Some(start_us + outage.start_us)
    }
}

/// Times are harness times.
pub(super) struct LinkModel<'a> {
    /// The harness time of the workload's time 0; `None` until it is known.
    pub start_us: Option<i64>,
    roster: &'a Roster,
    local_host: &'a RosterHost,
    links: BTreeMap<HostId, Link<'a>>,
}

impl<'a> LinkModel<'a> {
    pub fn new(roster: &'a Roster, local_host: &'a RosterHost) -> Self {
        Self { start_us: None, roster, local_host, links: BTreeMap::new() }
    }

    /// A link to a new incarnation is established after one round trip.
    pub fn upsert_peer(
        &mut self,
        now_us: i64,
        id: HostId,
        incarnation: Incarnation,
        peer: &'a RosterHost,
    ) {
        let local = self.local_host;
        let pair = (local.index.min(peer.index), local.index.max(peer.index));
        if local.index == peer.index
            || self.roster.unreachable_pairs.contains(&pair)
            || self.links.get(&id).is_some_and(|link| link.incarnation == incarnation)
        {
            return;
        }
        let delays_us = &self.roster.site_delays_us;
        let round_trip_us = delays_us[local.site][peer.site] + delays_us[peer.site][local.site];
        let established_at_us = now_us + round_trip_us;
        self.links.insert(id, Link { peer, incarnation, round_trip_us, established_at_us });
    }

    pub fn retain_peers(&mut self, is_retained: impl Fn(HostId) -> bool) {
        self.links.retain(|id, _| is_retained(*id));
    }

    /// Returns the first time after `after_us` at which a link is established or suspected.
    pub fn find_next_change_us(&self, after_us: i64) -> Option<i64> {
        let times = self.links.values().flat_map(|link| {
            let failed_at_us = link.find_failure_time_us(self.start_us);
            [Some(link.established_at_us), failed_at_us.map(|time| time + DETECTION_DELAY_US)]
        });
        times.flatten().filter(|time_us| *time_us > after_us).min()
    }

    pub fn measure_links(&self, now_us: i64) -> BTreeMap<HostId, LinkMeasurement> {
        let measure_link = |(id, link): (&HostId, &Link)| {
            let failed_at_us = link.find_failure_time_us(self.start_us).unwrap_or(i64::MAX);
            let noise_us = rand::random_range(0..MAX_ROUND_TRIP_NOISE_US);
            let measurement = LinkMeasurement {
                reachable: now_us - DETECTION_DELAY_US < failed_at_us,
                round_trip_us: (link.round_trip_us + noise_us) as u32,
                loss_permille: (self.local_host.loss * rand::random_range(0.0..2000.0)).round()
                    as u16,
            };
            (link.established_at_us <= now_us.min(failed_at_us)).then_some((*id, measurement))
        };
        self.links.iter().filter_map(measure_link).collect()
    }
}
