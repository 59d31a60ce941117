//! A host's own broadcast: a TCP flow in its uplink's queue, and the same flow on an idle uplink.

use trackmesh_checker::{Event, Record};

use super::cubic::CubicFlow;
use super::tcp::MTU_BYTES;
use super::{Bottleneck, Uplink};

const SAMPLE_INTERVAL_US: i64 = 100_000;

#[derive(Debug)]
pub(super) struct Broadcast {
    flow: CubicFlow,
    /// Meets the same cap, stalls and faults as `flow`, but none of the host's datagrams.
    reference_flow: CubicFlow,
    reference_bottleneck: Bottleneck,
    sent_ip_bytes: u64,
    next_sample_us: i64,
    records: Vec<Record>,
}

impl Uplink {
    /// `start_us` must not precede an earlier call's time.
    pub fn start_broadcast(&mut self, start_us: i64, payload_bps: u64) {
        self.broadcast = Some(Box::new(Broadcast {
            flow: CubicFlow::new(start_us, payload_bps),
            reference_flow: CubicFlow::new(start_us, payload_bps),
            reference_bottleneck: Bottleneck::default(),
            sent_ip_bytes: 0,
            next_sample_us: start_us + SAMPLE_INTERVAL_US,
            records: Vec::new(),
        }));
    }

    /// Returns what the broadcast delivered from the previous call until `now_us`.
    pub fn take_broadcast_records(&mut self, now_us: i64) -> Vec<Record> {
        self.advance_broadcast(now_us);
        let broadcast = self.broadcast.as_mut();
        broadcast.map_or_else(Vec::new, |broadcast| std::mem::take(&mut broadcast.records))
    }

    /// Returns the IP bytes that the broadcast has sent, as its machine's interface counts them.
    pub fn count_broadcast_bytes(&self) -> u64 {
        self.broadcast.as_ref().map_or(0, |broadcast| broadcast.sent_ip_bytes)
    }

    /// Runs both flows until `now_us`, under the current faults.
    pub(super) fn advance_broadcast(&mut self, now_us: i64) {
        let Some(mut broadcast) = self.broadcast.take() else { return };
        let Broadcast {
            flow,
            reference_flow,
            reference_bottleneck,
            sent_ip_bytes,
            next_sample_us,
            records,
        } = &mut *broadcast;
        // A fault that names a peer does not concern the broadcast.
        let rate_bps = self.compute_conditions(self.host, MTU_BYTES).uplink_bps;
        loop {
            let time_us = flow.poll_timeout().min(reference_flow.poll_timeout());
            while *next_sample_us <= time_us.min(now_us) {
                let event = Event::BroadcastDelivered {
                    host: self.host,
                    interval_us: SAMPLE_INTERVAL_US as u32,
                    bytes: flow.take_delivered_bytes(*next_sample_us),
                    reference_bytes: reference_flow.take_delivered_bytes(*next_sample_us),
                };
                records.push(Record { time_us: *next_sample_us, event });
                *next_sample_us += SAMPLE_INTERVAL_US;
            }
            if time_us > now_us {
                break;
            }
            let release_us = self.find_release_time(time_us);
            let is_shared = flow.poll_timeout() == time_us;
            let (flow, bottleneck) = match is_shared {
                true => (&mut *flow, &mut self.bottleneck),
                false => (&mut *reference_flow, &mut *reference_bottleneck),
            };
            flow.handle_timeout(|| {
                *sent_ip_bytes += if is_shared { MTU_BYTES as u64 } else { 0 };
                bottleneck.enqueue_packet(release_us, MTU_BYTES, rate_bps, self.link.queue_us)
            });
        }
        self.broadcast = Some(broadcast);
    }
}

#[cfg(test)]
mod tests;
