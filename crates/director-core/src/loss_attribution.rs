//! Finds the uplinks, downlinks and single links that explain the hosts' packet loss.
//!
//! See `journal/console.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;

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
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
    fn list_host_sources(&self) -> [LossSource; 2] {
        [
            LossSource { sender: None, receiver: Some(self.receiver) },
            LossSource { sender: Some(self.sender), receiver: None },
        ]
    }
}

/// The links of one downlink or uplink.
#[derive(Default)]
struct LinkTotals {
    indexes: Vec<usize>,
    /// The counts omit the links that have been attributed.
    link_count: i64,
    lossy_count: i64,
    /// These count the packets of the lossy links.
    lost_count: i64,
    sent_count: i64,
}

impl LinkTotals {
    /// A `weight` of 1 adds a link, and -1 removes it.
    fn add_loss(&mut self, loss: PacketLoss, weight: i64) {
        #[cfg(test)]
        crate::test_harness::record_work();
        self.link_count += weight;
        if loss.compute_permille() >= MIN_LINK_LOSS_PERMILLE {
            self.lossy_count += weight;
            self.lost_count += weight * i64::from(loss.lost_count);
            self.sent_count += weight * i64::from(loss.sent_count);
        }
    }

    /// Returns the share of lossy links in thousandths, and their loss, if they are a majority.
    fn find_majority_loss(&self) -> Option<(i64, PacketLoss)> {
        #[cfg(test)]
        crate::test_harness::record_work();
        let [lost_count, sent_count] =
            [self.lost_count, self.sent_count].map(|count| count.try_into().unwrap_or(u32::MAX));
        let loss = PacketLoss { lost_count, sent_count };
        (self.lossy_count >= 2 && 2 * self.lossy_count > self.link_count && is_reported(loss))
            .then(|| (self.lossy_count * 1000 / self.link_count, loss))
    }
}

/// Names a host if most of its links in one direction lose packets, and otherwise single links.
/// Each link counts for one source at most. The time is proportional to the number of links.
pub fn attribute_packet_loss(measurements: &Measurements) -> Vec<(LossSource, PacketLoss)> {
    let (mut links, mut totals) = (Vec::new(), BTreeMap::<LossSource, LinkTotals>::new());
    for (&receiver, report) in measurements {
        for (&sender, _) in report.links.iter().filter(|(_, link)| link.reachable) {
            let loss = report.inbound_losses.get(&sender).copied().unwrap_or_default();
            let link = Link { sender, receiver, loss };
            for source in link.list_host_sources() {
                let totals = totals.entry(source).or_default();
                totals.indexes.push(links.len());
                totals.add_loss(loss, 1);
            }
            links.push(Some(link));
        }
    }
    totals.retain(|source, _| source.sender.is_none_or(|host| measurements.contains_key(&host)));
    let mut sources = Vec::new();
    while let Some((source, loss)) = find_lossy_host(&totals) {
        let indexes = totals.remove(&source).into_iter().flat_map(|totals| totals.indexes);
        for link in indexes.filter_map(|index| links[index].take()) {
            for other in link.list_host_sources() {
                totals.entry(other).and_modify(|totals| totals.add_loss(link.loss, -1));
            }
        }
        sources.push((source, loss));
    }
    sources.extend(links.iter().flatten().filter(|link| is_reported(link.loss)).map(|link| {
        (LossSource { sender: Some(link.sender), receiver: Some(link.receiver) }, link.loss)
    }));
    sources
}

/// Returns the source with the greatest share of lossy links. A downlink wins a tie.
fn find_lossy_host(totals: &BTreeMap<LossSource, LinkTotals>) -> Option<(LossSource, PacketLoss)> {
    let candidates =
        totals.iter().filter_map(|(source, totals)| Some((*source, totals.find_majority_loss()?)));
    let worst = candidates.min_by_key(|(_, (share, _))| Reverse(*share));
    worst.map(|(source, (_, loss))| (source, loss))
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
    use crate::test_harness::count_work;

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

    #[test]
    fn the_work_is_proportional_to_the_links_even_if_every_host_is_lossy() {
        for host_count in [25, 250] {
            let mut sources = Vec::new();
            let work_count = count_work(|| sources = attribute_loss(host_count, |_, _| 10));
            assert_eq!(sources, Vec::from_iter((0..host_count).map(|host| (None, Some(host)))));
            assert!(work_count <= 5 * host_count.pow(2) as usize, "work_count={work_count}");
        }
    }
}
