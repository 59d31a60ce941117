//! Builds the next run of datagrams that the pacer permits.

use std::net::SocketAddr;
use std::time::Duration;

use trackmesh_protocol::time::MonotonicTime;

use super::Endpoint;
use crate::black_hole::compute_blocked_probe_interval;
use crate::frame::{Frame, pad_plaintext};
use crate::link::Link;
use crate::pacer::Pacer;
use crate::packet::{
    DATA_OVERHEAD_BYTES, MAX_DATAGRAM_BYTES, MAX_PLAINTEXT_BYTES, compute_ip_bytes,
};
use crate::{MessageClass, Transmit, TransportCounters};

/// Keeps a run below the 64 KiB limit of UDP segmentation offload.
const MAX_RUN_BYTES: usize = 48 * MAX_DATAGRAM_BYTES;

/// Why a link is selected to send.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum SendReason {
    Signaling,
    Message(MessageClass, MonotonicTime),
    /// For a probe of this host's uplink.
    Padding,
    /// For a probe of the peer's downlink.
    RequestedPadding {
        schedule_index: usize,
    },
}

impl Endpoint {
    /// Sends the queued `Video` messages whose body matches `predicate` after newer ones, if they have
    /// not expired by then.
    pub fn defer_queued_video(&mut self, predicate: impl Fn(&[u8]) -> bool) {
        for index in 0..self.links.len() {
            if let Some(connection) =
                self.links[index].as_mut().and_then(|link| link.connection.as_mut())
            {
                connection.queue.defer_video(&predicate);
                self.reschedule_link(index);
            }
        }
    }

    /// Appends the next datagrams for one destination to `buffer`.
    pub fn poll_transmit(&mut self, now: MonotonicTime, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let now = self.advance_clock(now);
        self.pacer.refill_tokens(now, self.context.uplink.get_pacing_rate_bps(now));
        self.context.padding_schedules.retain(|schedule| now < schedule.ends_at);
        let transmit = self.write_transmit(now, buffer);
        if transmit.is_none() {
            self.pacer.end_batch();
        }
        transmit
    }

    /// Returns whether another socket of the host may send `ip_bytes` within the uplink limit.
    /// If not, datagrams leave room for them until the next call.
    pub fn reserve_external_bytes(&mut self, ip_bytes: usize) -> bool {
        self.pacer.refill_tokens(self.now, self.context.uplink.get_pacing_rate_bps(self.now));
        self.pacer.reserve_bytes(ip_bytes)
    }

    /// Counts bytes that another socket of the host sends toward the uplink limit, at the time of
    /// the last `poll_transmit`. Later datagrams wait for them.
    pub fn charge_external_bytes(&mut self, ip_bytes: usize) {
        self.pacer.consume_tokens(ip_bytes);
    }

    fn write_transmit(&mut self, now: MonotonicTime, buffer: &mut Vec<u8>) -> Option<Transmit> {
        while self.pacer.can_send() {
            if self.scheduler.peek_signaling().is_none()
                && let Some((destination, datagram)) = self.context.handshakes.pop_front()
            {
                let range = buffer.len()..buffer.len() + datagram.len();
                buffer.extend_from_slice(&datagram);
                charge_datagram(
                    &mut self.pacer,
                    &mut self.context.counters,
                    destination,
                    datagram.len(),
                );
                return Some(Transmit { destination, range, segment_size: datagram.len() });
            }
            let (index, reason) = self.select_link()?;
            let transmit = self.write_run(now, index, reason, buffer);
            self.reschedule_link(index);
            if reason == SendReason::Padding {
                self.padding_links.pop_front();
                self.padding_links.extend(transmit.is_some().then_some(index));
            } else if let SendReason::RequestedPadding { schedule_index } = reason {
                let schedule = &mut self.context.padding_schedules[schedule_index];
                schedule.next_packet_at += schedule.packet_interval;
            }
            if transmit.is_some() {
                return transmit;
            }
        }
        None
    }

    pub(super) fn select_link(&self) -> Option<(usize, SendReason)> {
        let signaling = self.scheduler.peek_signaling();
        if let Some(((class, send_by, _), index)) = self.scheduler.peek_message()
            && signaling.is_none_or(|other| other == index)
        {
            return Some((index, SendReason::Message(class, send_by)));
        }
        (signaling.map(|index| (index, SendReason::Signaling)))
            .or_else(|| self.select_requested_padding())
            .or_else(|| Some((*self.padding_links.front()?, SendReason::Padding)))
    }

    fn select_requested_padding(&self) -> Option<(usize, SendReason)> {
        let (schedule_index, schedule) = (self.context.padding_schedules.iter().enumerate())
            .filter(|(_, schedule)| schedule.next_packet_at <= self.now)
            .min_by_key(|(_, schedule)| schedule.next_packet_at)?;
        let index = *self.link_indexes.get(&schedule.peer)?;
        Some((index, SendReason::RequestedPadding { schedule_index }))
    }

    fn compute_blocked_probe_interval(&self, index: usize) -> Duration {
        let is_blocked = |index: &usize| {
            self.find_connection(*index).is_some_and(|connection| connection.black_hole.is_blocked)
        };
        let link_count =
            if is_blocked(&index) { (0..self.links.len()).filter(is_blocked).count() } else { 0 };
        compute_blocked_probe_interval(link_count, self.get_peak_uplink_bps())
    }

    /// Returns `None` if the selection is outdated: its message expired or its connection closed.
    fn write_run(
        &mut self,
        now: MonotonicTime,
        index: usize,
        reason: SendReason,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        let blocked_probe_interval = self.compute_blocked_probe_interval(index);
        let Link { keys, connection, .. } = self.links[index].as_mut()?;
        let (connection, context) = (connection.as_mut()?, &mut self.context);
        let key = keys.get_send_key().expect("a connection has a confirmed key");
        if connection.drop_expired(now, context) {
            return None;
        }
        let max_class = match reason {
            // Video in heartbeats would overtake the audio of other links.
            SendReason::Signaling => MessageClass::Audio,
            SendReason::Message(MessageClass::BestEffort, _) => MessageClass::BestEffort,
            _ => MessageClass::Video,
        };
        let (start, destination) = (buffer.len(), connection.address);
        loop {
            connection.start_plaintext(now, &mut context.plaintext);
            let padded_length = match reason {
                _ if connection.black_hole.is_probe_due(now) => MAX_PLAINTEXT_BYTES,
                SendReason::Padding => MAX_PLAINTEXT_BYTES,
                SendReason::RequestedPadding { schedule_index } => {
                    Frame::PaddingResponse.encode(&mut context.plaintext);
                    let ip_bytes = context.padding_schedules[schedule_index].packet_ip_bytes;
                    ip_bytes.saturating_sub(compute_ip_bytes(destination, DATA_OVERHEAD_BYTES))
                }
                SendReason::Signaling | SendReason::Message(..) => 0,
            };
            connection.write_frames(now, max_class, context);
            context.counters.sent_padding_bytes +=
                pad_plaintext(&mut context.plaintext, padded_length) as u64;
            let offset = buffer.len();
            key.encrypt_packet(connection.sent.next_number, &context.plaintext, buffer);
            let datagram_bytes = buffer.len() - offset;
            charge_datagram(&mut self.pacer, &mut context.counters, destination, datagram_bytes);
            let ip_bytes = compute_ip_bytes(destination, datagram_bytes);
            connection.sent.record_packet(
                now,
                datagram_bytes,
                ip_bytes,
                context.counters.sent_ip_bytes,
            );
            let is_full = datagram_bytes == MAX_DATAGRAM_BYTES;
            connection.black_hole.record_packet(now, is_full, blocked_probe_interval);

            let has_equal_priority = connection.queue.peek_reliable().is_some_and(|queued| {
                reason == SendReason::Message(queued.message.class, queued.message.send_by)
            });
            let range = start..buffer.len();
            let is_extensible = is_full && range.len() < MAX_RUN_BYTES;
            if !(has_equal_priority && is_extensible && self.pacer.can_send()) {
                let segment_size = range.len().min(MAX_DATAGRAM_BYTES);
                return Some(Transmit { destination, range, segment_size });
            }
        }
    }
}

fn charge_datagram(
    pacer: &mut Pacer,
    counters: &mut TransportCounters,
    destination: SocketAddr,
    datagram_bytes: usize,
) {
    let ip_bytes = compute_ip_bytes(destination, datagram_bytes);
    pacer.consume_tokens(ip_bytes);
    counters.sent_ip_bytes += ip_bytes as u64;
    counters.sent_datagrams += 1;
}

#[cfg(any(test, fuzzing))]
impl Endpoint {
    pub fn encrypt_for_first_link(&self, packet_number: i64, plaintext: &[u8]) -> Vec<u8> {
        let mut datagram = Vec::new();
        let key = self.links[0].as_ref().and_then(|link| link.keys.get_send_key());
        key.expect("link 0 is established").encrypt_packet(packet_number, plaintext, &mut datagram);
        datagram
    }

    #[cfg(fuzzing)]
    pub fn decrypt_for_first_link(&self, datagram: &[u8]) -> Option<Vec<u8>> {
        use crate::packet::Header;
        let (Header::Data { truncated_number, .. }, body) = Header::decode(datagram).ok()? else {
            return None;
        };
        let key = self.links[0].as_ref()?.keys.get_send_key()?;
        key.decrypt_packet(truncated_number.into(), body, &mut Default::default()).map(Vec::from)
    }
}
