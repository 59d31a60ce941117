//! Removes the noise from one host's link measurements, so that its next report repeats the previous
//! one and compresses to a few bytes on its way to the leader.

use trackmesh_protocol::control::HostReport;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::measurement::LinkMeasurement;

/// A round trip that changes by at most the reciprocal keeps its earlier value.
const ROUND_TRIP_TOLERANCE_DIVISOR: u32 = 10;
/// Well below the loss at which a link counts as lossy.
const LOSS_TOLERANCE_PERMILLE: u16 = 2;

#[derive(Default)]
pub(super) struct LinkFilter {
    /// Those of the previous result, in the order of their peers.
    links: Vec<(HostId, LinkMeasurement)>,
}

impl LinkFilter {
    /// Replaces each value of a measurement by the previous result, if that is within its tolerance.
    pub fn remove_noise(&mut self, report: &mut HostReport) {
        let HostReport::Measurement(measurement) = report else { return };
        for (peer, previous) in &self.links {
            let Some(link) = measurement.links.get_mut(peer) else { continue };
            let tolerance_us = link.round_trip_us / ROUND_TRIP_TOLERANCE_DIVISOR;
            if link.round_trip_us.abs_diff(previous.round_trip_us) <= tolerance_us {
                link.round_trip_us = previous.round_trip_us;
            }
            if link.loss_permille.abs_diff(previous.loss_permille) <= LOSS_TOLERANCE_PERMILLE {
                link.loss_permille = previous.loss_permille;
            }
        }
        self.links = measurement.links.iter().map(|(peer, link)| (*peer, *link)).collect();
    }
}

#[cfg(test)]
mod tests {
    use trackmesh_protocol::measurement::HostMeasurement;

    use super::*;

    #[test]
    fn noise_repeats_the_previous_values_but_drift_and_outages_pass() {
        let mut filter = LinkFilter::default();
        let create_report = |(reachable, round_trip_us, loss_permille)| {
            let link = LinkMeasurement { reachable, round_trip_us, loss_permille };
            let links = [(HostId(1), link)].into();
            HostReport::Measurement(HostMeasurement { links, ..HostMeasurement::default() })
        };
        for (reported, expected) in [
            ((true, 20_000, 1), (true, 20_000, 1)),
            ((true, 21_000, 3), (true, 20_000, 1)),
            ((true, 22_000, 4), (true, 20_000, 4)),
            ((true, 23_000, 4), (true, 23_000, 4)),
            ((false, 22_500, 0), (false, 23_000, 0)),
        ] {
            let mut report = create_report(reported);
            filter.remove_noise(&mut report);
            assert_eq!(report, create_report(expected));
        }
    }
}
