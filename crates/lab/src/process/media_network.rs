//! Connects the network model to the UDP proxy and counts the bytes that hosts send.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use smallvec::SmallVec;
use trackmesh_checker::Event;

use crate::emulator::{DatagramModel, SentDatagram};
use crate::fault::ActiveFault;
use crate::network::{Downlink, IP_HEADER_BYTES, Uplink};
use crate::recorder::Recorder;
use crate::workload::{Broadcast, Workload};

const BUCKET_US: i64 = 20_000;
const RECENT_INTERVAL_US: i64 = 2_000_000;
/// The proxy has read the datagrams that were sent this long ago, so no broadcast overtakes them.
const MAX_PROXY_LAG_US: i64 = 500_000;

struct Sender {
    uplink: Uplink,
    latest_sent_at_us: i64,
    /// IP bytes by interval of `BUCKET_US` on the harness clock.
    sent_bytes: Vec<u64>,
}

impl Sender {
    /// Several threads read one sender's datagrams, and the model's time must not decrease.
    fn advance_time(&mut self, time_us: i64) -> i64 {
        self.latest_sent_at_us = self.latest_sent_at_us.max(time_us);
        self.latest_sent_at_us
    }

    fn add_sent_bytes(&mut self, time_us: i64, ip_bytes: u64) {
        let bucket = (time_us.max(0) / BUCKET_US) as usize;
        if self.sent_bytes.len() <= bucket {
            self.sent_bytes.resize(bucket + 1, 0);
        }
        self.sent_bytes[bucket] += ip_bytes;
    }
}

pub struct MediaNetwork {
    senders: Vec<Mutex<Sender>>,
    downlinks: Vec<Mutex<Downlink>>,
    /// The pool machines follow the hosts.
    host_count: usize,
}

impl MediaNetwork {
    pub fn new(workload: &Workload) -> Self {
        let (mut config, host_count) = (workload.network.clone(), workload.count_daemon_hosts());
        config.access_links.truncate(host_count);
        config.access_links.extend(workload.pool_machines.iter().map(|machine| machine.link));
        let (hosts, config) = (0..config.access_links.len() as u32, Arc::new(config));
        let create_sender = |host| {
            let mut uplink = Uplink::new(config.clone(), host, workload.seed);
            if let Some(Broadcast { bitrate_bps, start_us: None }) =
                workload.hosts[..host_count].get(host as usize).and_then(|host| host.broadcast)
            {
                uplink.start_broadcast(0, bitrate_bps);
            }
            Mutex::new(Sender { uplink, latest_sent_at_us: 0, sent_bytes: Vec::new() })
        };
        Self {
            host_count,
            senders: hosts.clone().map(create_sender).collect(),
            downlinks: hosts.map(|host| Mutex::new(Downlink::new(&config, host))).collect(),
        }
    }

    /// `origin_us` is the harness time of the workload's time 0.
    pub fn schedule_late_broadcasts(&self, workload: &Workload, origin_us: i64) {
        for (sender, host) in self.senders[..self.host_count].iter().zip(&workload.hosts) {
            if let Some(Broadcast { bitrate_bps, start_us: Some(start_us) }) = host.broadcast {
                sender.lock().uplink.start_broadcast(origin_us + start_us, bitrate_bps);
            }
        }
    }

    /// Returns the delay of a request with which `host` measures its uplink, or `None` if it is
    /// dropped. The host has no limit yet, so its bytes are not counted.
    pub fn send_probe(&self, host: usize, now_us: i64, length: usize) -> Option<Duration> {
        let sender = &mut *self.senders[host].lock();
        let time_us = sender.advance_time(now_us);
        let arrival_us = sender.uplink.send_to_director(time_us, length)?;
        Some(Duration::from_micros((arrival_us - now_us) as u64))
    }

    /// Records what the broadcasts have delivered since the previous call.
    pub fn record_broadcasts(&self, recorder: &Recorder) {
        let now_us = recorder.clock.now_us();
        for sender in &self.senders {
            let records = sender.lock().uplink.take_broadcast_records(now_us - MAX_PROXY_LAG_US);
            records
                .into_iter()
                .for_each(|record| recorder.record_event_at(record.time_us, record.event));
        }
    }

    pub fn start_fault(&self, fault: &ActiveFault) {
        self.senders.iter().for_each(|sender| sender.lock().uplink.start_fault(fault));
        self.downlinks.iter().for_each(|downlink| downlink.lock().start_fault(fault));
    }

    pub fn end_fault(&self, index: u32) {
        self.senders.iter().for_each(|sender| sender.lock().uplink.end_fault(index));
        self.downlinks.iter().for_each(|downlink| downlink.lock().end_fault(index));
    }

    /// Counts bytes that `host` sent outside the UDP proxy.
    pub fn add_sent_bytes(&self, host: usize, time_us: i64, ip_bytes: u64) {
        self.senders[host].lock().add_sent_bytes(time_us, ip_bytes);
    }

    pub fn count_sent_bytes(&self, sender: usize) -> u64 {
        self.senders[sender].lock().sent_bytes.iter().sum()
    }

    pub fn count_recent_bytes(&self, now_us: i64) -> Vec<u64> {
        let first_bucket = ((now_us - RECENT_INTERVAL_US).max(0) / BUCKET_US) as usize;
        self.senders[..self.host_count]
            .iter()
            .map(|sender| sender.lock().sent_bytes.iter().skip(first_bucket).sum())
            .collect()
    }

    pub fn record_wire_bytes(&self, recorder: &Recorder) {
        for (sender, host) in self.senders[..self.host_count].iter().zip(0..) {
            for (&ip_bytes, end_bucket) in sender.lock().sent_bytes.iter().zip(1..) {
                let event = Event::WireSent { host, interval_us: BUCKET_US as u32, ip_bytes };
                recorder.record_event_at(end_bucket * BUCKET_US, event);
            }
        }
    }
}

impl DatagramModel for MediaNetwork {
    fn schedule_arrivals(&self, datagram: SentDatagram) -> SmallVec<[i64; 2]> {
        let sender = &mut *self.senders[datagram.source].lock();
        sender
            .add_sent_bytes(datagram.sent_at_us, (datagram.payload_bytes + IP_HEADER_BYTES) as u64);
        let time_us = sender.advance_time(datagram.sent_at_us);
        let destination = datagram.destination as u32;
        sender.uplink.send_datagram(time_us, destination, datagram.payload_bytes)
    }

    fn schedule_delivery(
        &self,
        destination: usize,
        arrival_us: i64,
        payload_bytes: usize,
    ) -> Option<i64> {
        self.downlinks[destination].lock().receive_datagram(arrival_us, payload_bytes)
    }
}
