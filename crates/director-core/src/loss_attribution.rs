//! Finds the uplinks, downlinks and single links that explain the hosts' packet loss.
//!
//! See `journal/console.md`.

use std::cmp::Reverse;

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::measurement::PacketLoss;

use crate::Measurements;

/// A link that loses less does not count toward the majority of a host's links.
const MIN_LINK_LOSS_PERMILLE: u16 = 10;
/// Retransmission hides a lower loss.
const MIN_REPORTED_LOSS_PERMILLE: u16 = 20;
/// A few lost heartbeats are a high share of an idle link's packets.
const MIN_REPORTED_LOST_COUNT: u32 = 5;

/// The links from `sender` to `receiver`, where `None` stands for every host.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LossSource {
    pub sender: Option<HostId>,
    pub receiver: Option<HostId>,
}

struct Link {
    sender: HostId,
    receiver: HostId,
    loss: PacketLoss,
}

impl Link {
    fn belongs_to(&self, source: LossSource) -> bool {
        source.sender.is_none_or(|sender| sender == self.sender)
            && source.receiver.is_none_or(|receiver| receiver == self.receiver)
    }
}

/// Names a host if most of its links in one direction lose packets, and otherwise single links.
/// Each link counts for one source at most.
pub fn attribute_packet_loss(measurements: &Measurements) -> Vec<(LossSource, PacketLoss)> {
    let mut links: Vec<_> = (measurements.iter())
        .flat_map(|(&receiver, report)| {
            let senders = report.links.iter().filter(|(_, link)| link.reachable);
            senders.map(move |(&sender, _)| {
                let loss = report.inbound_losses.get(&sender).copied().unwrap_or_default();
                Link { sender, receiver, loss }
            })
        })
        .collect();
    let mut sources = Vec::new();
    while let Some((source, loss)) = find_lossy_host(measurements, &links) {
        links.retain(|link| !link.belongs_to(source));
        sources.push((source, loss));
    }
    sources.extend(links.iter().filter(|link| is_reported(link.loss)).map(|link| {
        (LossSource { sender: Some(link.sender), receiver: Some(link.receiver) }, link.loss)
    }));
    sources
}

/// Returns the downlink or uplink with the greatest share of lossy `links`, if that is a majority.
fn find_lossy_host(
    measurements: &Measurements,
    links: &[Link],
) -> Option<(LossSource, PacketLoss)> {
    let downlinks =
        measurements.keys().map(|&host| LossSource { sender: None, receiver: Some(host) });
    let uplinks =
        measurements.keys().map(|&host| LossSource { sender: Some(host), receiver: None });
    let candidates = downlinks.chain(uplinks).filter_map(|source| {
        let losses = links.iter().filter(|link| link.belongs_to(source)).map(|link| link.loss);
        let link_count = losses.clone().count();
        let lossy = losses.filter(|loss| loss.compute_permille() >= MIN_LINK_LOSS_PERMILLE);
        let lossy_count = lossy.clone().count();
        let total = lossy.fold(PacketLoss::default(), |total, loss| total + loss);
        (lossy_count >= 2 && 2 * lossy_count > link_count && is_reported(total))
            .then(|| (lossy_count * 1000 / link_count, source, total))
    });
    candidates.min_by_key(|(share, ..)| Reverse(*share)).map(|(_, source, total)| (source, total))
}

fn is_reported(loss: PacketLoss) -> bool {
    loss.lost_count >= MIN_REPORTED_LOST_COUNT
        && loss.compute_permille() >= MIN_REPORTED_LOSS_PERMILLE
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use trackmesh_protocol::measurement::{HostMeasurement, LinkMeasurement};

    use super::*;

    /// Returns the sender and receiver of each source. Each link has carried 100 packets.
    fn attribute_loss(
        host_count: u32,
        count_lost_packets: fn(u32, u32) -> u32,
    ) -> Vec<(Option<u32>, Option<u32>)> {
        let measurements = (0..host_count).map(|receiver| {
            let mut report = HostMeasurement::default();
            for sender in (0..host_count).filter(|sender| *sender != receiver) {
                let link = LinkMeasurement { reachable: true, round_trip_us: 0, loss_permille: 0 };
                let lost_count = count_lost_packets(sender, receiver);
                report.links.insert(HostId(sender), link);
                report
                    .inbound_losses
                    .insert(HostId(sender), PacketLoss { lost_count, sent_count: 100 });
            }
            (HostId(receiver), Arc::new(report))
        });
        (attribute_packet_loss(&measurements.collect()).into_iter())
            .map(|(source, _)| {
                (source.sender.map(|host| host.0), source.receiver.map(|host| host.0))
            })
            .collect()
    }

    #[test]
    fn a_lossy_downlink_or_uplink_names_only_its_host() {
        for host_count in [3, 8, 40] {
            let sources = attribute_loss(host_count, |_, receiver| 10 * u32::from(receiver == 1));
            assert_eq!(sources, [(None, Some(1))]);
            let sources = attribute_loss(host_count, |sender, _| 10 * u32::from(sender == 1));
            assert_eq!(sources, [(Some(1), None)]);
            let sources = attribute_loss(host_count, |sender, receiver| {
                10 * u32::from(sender == 1 || receiver == 1)
            });
            assert_eq!(sources, [(None, Some(1)), (Some(1), None)]);
        }
    }

    #[test]
    fn a_host_that_sends_mostly_to_lossy_downlinks_is_not_named() {
        let sources = attribute_loss(4, |_, receiver| 10 * u32::from(receiver < 2));
        assert_eq!(sources, [(None, Some(0)), (None, Some(1))]);
    }

    #[test]
    fn one_lossy_link_names_both_ends_and_background_loss_names_nobody() {
        let sources =
            attribute_loss(8, |sender, receiver| 30 * u32::from((sender, receiver) == (2, 5)));
        assert_eq!(sources, [(Some(2), Some(5))]);
        assert_eq!(attribute_loss(8, |_, _| 1), []);
    }
}
