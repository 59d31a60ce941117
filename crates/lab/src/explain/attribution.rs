//! Follows one frame from a receiver back to its publisher, and divides its delay among causes.

use std::collections::BTreeMap;

use itertools::Itertools;
use trackmesh_host_core::TraceEvent;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::limits::DELIVERY_DEADLINE;

use super::trace_index::{Completion, FrameKey, Skip, TraceIndex};
use super::{DelayBreakdown, DelayCause, FrameExplanation, GapExplanation, Hop, HopEvent};

/// The minimum would select the errors of the link's clock.
const PROPAGATION_PERCENTILE: usize = 5;

/// A frame that a host other than its publisher received in full.
pub(super) struct Receipt {
    pub host: HostId,
    pub key: FrameKey,
    /// Includes `reordering_us`.
    pub delay_us: i64,
    reordering_us: i64,
    /// The time since the host released the previous frame; 0 for the first frame of a subscription.
    pub gap_us: i64,
}

impl FrameKey {
    fn has_same_source(&self, other: &Self) -> bool {
        (self.stream, self.incarnation) == (other.stream, other.incarnation)
    }
}

impl TraceIndex {
    pub fn list_receipts(&self) -> Vec<Receipt> {
        let mut receipts = Vec::new();
        for (&host, trace) in &self.hosts {
            let mut previous: Option<(FrameKey, i64)> = None;
            for (&key, completion) in &trace.completions {
                let previous_us = previous.filter(|(other, _)| other.has_same_source(&key));
                let (skipped_count, skipped_us) =
                    trace.skips.get(&key).map(|(skip, time_us)| (skip.count, *time_us)).unzip();
                let waits = previous_us.map(|(_, time_us)| time_us).into_iter().chain(skipped_us);
                let released_us = waits
                    .chain(trace.find_late_segment(key, completion.time_us))
                    .fold(completion.time_us, i64::max);
                previous = Some((key, released_us));
                let reordering_us = released_us - completion.time_us;
                let delay_us = completion.received_age_us + reordering_us;
                let gap_us = previous_us
                    .filter(|(other, _)| self.is_successor(*other, key, skipped_count.unwrap_or(0)))
                    .map_or(0, |(_, time_us)| released_us - time_us);
                if completion.sender != host {
                    receipts.push(Receipt { host, key, delay_us, reordering_us, gap_us });
                }
            }
        }
        receipts
    }

    /// Frame numbers also continue across a period in which the track had no subscriber.
    fn is_successor(&self, previous: FrameKey, key: FrameKey, skipped_count: u64) -> bool {
        let get_time_us = |frame| Some(self.publications.get(&FrameKey { frame, ..key })?.time_us);
        let times_us = get_time_us(previous.frame).zip(get_time_us(previous.frame + 1));
        previous.frame + skipped_count + 1 == key.frame
            && times_us.is_some_and(|(previous_us, next_us)| {
                next_us - previous_us < DELIVERY_DEADLINE.as_micros() as i64
            })
    }

    /// Returns a low percentile of the time on each path, by the names of its sender and receiver.
    pub fn estimate_propagation_ms(&self) -> BTreeMap<(String, String), f64> {
        let mut estimates_ms = BTreeMap::new();
        for trace in self.hosts.values() {
            let paths = trace.completions.values();
            let paths = paths.map(|it| (it.sender, it.received_age_us - it.sent_age_us));
            for (sender, mut times_us) in paths.into_group_map() {
                let index = times_us.len() * PROPAGATION_PERCENTILE / 100;
                let time_ms = to_milliseconds(*times_us.select_nth_unstable(index).1);
                estimates_ms.insert((self.get_host_name(sender), trace.name.clone()), time_ms);
            }
        }
        estimates_ms
    }

    pub fn list_skips(&self) -> Vec<(HostId, &Skip)> {
        let hosts = self.hosts.iter();
        hosts
            .flat_map(|(host, trace)| trace.skips.values().map(|(skip, _)| (*host, skip)))
            .collect()
    }

    pub fn explain_receipt(&self, receipt: &Receipt) -> FrameExplanation {
        let mut explanation = self.explain_frame(receipt.host, receipt.key);
        if let Some(hop) = explanation.hops.last_mut().filter(|_| receipt.reordering_us > 0) {
            hop.delay_ms.insert(DelayCause::Reordering, to_milliseconds(receipt.reordering_us));
        }
        explanation
    }

    pub fn explain_gap(&self, receipt: &Receipt) -> GapExplanation {
        GapExplanation {
            gap_ms: to_milliseconds(receipt.gap_us),
            next_frame: self.explain_receipt(receipt),
        }
    }

    pub fn explain_skip(&self, host: HostId, skip: &Skip) -> FrameExplanation {
        FrameExplanation { skipped_count: skip.count, ..self.explain_frame(host, skip.first) }
    }

    fn explain_frame(&self, host: HostId, key: FrameKey) -> FrameExplanation {
        let publication = &self.publications[&key];
        let mut path = vec![host];
        while let Some(sender) = self.find_sender(path[path.len() - 1], key)
            && !path.contains(&sender)
            && !path.contains(&publication.publisher)
        {
            path.push(sender);
        }
        FrameExplanation {
            host: self.get_host_name(host),
            track: self.track_names[&key.stream].clone(),
            class: publication.class,
            frame: key.frame,
            published_s: to_milliseconds(publication.time_us - self.start_us) / 1000.0,
            skipped_count: 0,
            hops: path
                .windows(2)
                .rev()
                .map(|ends| self.explain_hop(ends[1], ends[0], key))
                .collect(),
        }
    }

    /// Returns the host that completed the frame or, failing that, the nearest frame of its stream.
    fn find_sender(&self, receiver: HostId, key: FrameKey) -> Option<HostId> {
        let completions = &self.hosts.get(&receiver)?.completions;
        [completions.range(..=key).next_back(), completions.range(key..).next()]
            .into_iter()
            .flatten()
            .find(|(other, _)| other.has_same_source(&key))
            .map(|(_, completion)| completion.sender)
    }

    fn find_completion(&self, host: HostId, key: FrameKey) -> Option<&Completion> {
        self.hosts.get(&host)?.completions.get(&key)
    }

    /// Returns the events of `host` during the frame's lifetime, each with the frame's age.
    fn iter_events(&self, host: HostId, key: FrameKey) -> impl Iterator<Item = (i64, &TraceEvent)> {
        let events = self.hosts.get(&host).map_or(&[][..], |trace| &trace.events);
        let published_us = self.publications[&key].time_us;
        let start = events.partition_point(|record| record.unix_time_us < published_us);
        (events[start..].iter())
            .map(move |record| (record.unix_time_us - published_us, &record.event))
            .take_while(|(age_us, _)| *age_us <= DELIVERY_DEADLINE.as_micros() as i64)
    }

    fn explain_hop(&self, sender: HostId, receiver: HostId, key: FrameKey) -> Hop {
        let mut events = Vec::new();
        for (host, other) in [(sender, receiver), (receiver, sender)] {
            events.extend(self.iter_events(host, key).filter_map(|(age_us, event)| {
                let action = self.describe_event(event, other, key)?;
                let description = format!("{} {action}", self.get_host_name(host));
                Some(HopEvent { age_ms: to_milliseconds(age_us), description })
            }));
        }
        events.sort_by(|left, right| left.age_ms.total_cmp(&right.age_ms));
        Hop {
            sender: self.get_host_name(sender),
            receiver: self.get_host_name(receiver),
            delay_ms: self.divide_delay(sender, receiver, key).unwrap_or_default(),
            events,
        }
    }

    fn divide_delay(
        &self,
        sender: HostId,
        receiver: HostId,
        key: FrameKey,
    ) -> Option<DelayBreakdown> {
        let completion = self.find_completion(receiver, key)?;
        let sent_us = completion.sent_age_us;
        let upstream = self.find_completion(sender, key);
        let ready_us = upstream.map_or(0, |upstream| upstream.received_age_us.min(sent_us));
        let request = self.iter_events(receiver, key).find(|(age_us, event)| {
            (ready_us..sent_us).contains(age_us)
                && matches!(event, TraceEvent::RepairRequested { stream, supplier, .. }
                    if *stream == key.stream && *supplier == sender)
        });
        let mut delays_us = vec![(DelayCause::Path, completion.received_age_us - sent_us)];
        if upstream.is_some_and(|upstream| upstream.sender == sender) {
            delays_us.push((DelayCause::Stage, ready_us));
        }
        match request {
            Some((requested_us, _)) => delays_us.extend([
                (DelayCause::Detection, requested_us - ready_us),
                (DelayCause::Backfill, sent_us - requested_us),
            ]),
            None if completion.retransmitted => {
                delays_us.push((DelayCause::Retransmission, sent_us - ready_us));
            }
            None => delays_us.push((DelayCause::Queue, sent_us - ready_us)),
        }
        Some(
            delays_us.iter().map(|&(cause, delay_us)| (cause, to_milliseconds(delay_us))).collect(),
        )
    }

    /// Returns `None` if `event` concerns neither the frame's stream nor the hop's `other_host`.
    fn describe_event(
        &self,
        event: &TraceEvent,
        other_host: HostId,
        key: FrameKey,
    ) -> Option<String> {
        let (action, host) = match *event {
            TraceEvent::PeerSuspected { peer } if peer == other_host => ("suspects".into(), peer),
            TraceEvent::RepairRequested { stream, supplier, cause, .. } if stream == key.stream => {
                (format!("requests a repair ({cause:?}) from").to_lowercase(), supplier)
            }
            TraceEvent::RepairReleased { stream, supplier, .. } if stream == key.stream => {
                ("releases its lease at".into(), supplier)
            }
            TraceEvent::OutputDeclined { stream, peer, .. }
                if stream == key.stream && peer == other_host =>
            {
                ("declines the copy for".into(), peer)
            }
            _ => return None,
        };
        Some(format!("{action} {}", self.get_host_name(host)))
    }
}

fn to_milliseconds(duration_us: i64) -> f64 {
    duration_us as f64 / 1000.0
}
