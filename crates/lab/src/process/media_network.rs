//! Connects the network model to the UDP proxy and counts the bytes that hosts send.

use std::sync::Arc;

use parking_lot::Mutex;
use smallvec::SmallVec;
use trackmesh_checker::Event;

use crate::emulator::{DatagramModel, SentDatagram};
use crate::fault::ActiveFault;
use crate::network::{Downlink, IP_HEADER_BYTES, Uplink};
use crate::recorder::Recorder;
use crate::workload::Workload;

const BUCKET_US: i64 = 20_000;
const RECENT_INTERVAL_US: i64 = 2_000_000;

struct Sender {
    uplink: Uplink,
    latest_sent_at_us: i64,
    /// IP bytes by interval of `BUCKET_US` on the harness clock.
    sent_bytes: Vec<u64>,
}

impl Sender {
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
}

impl MediaNetwork {
    pub fn new(workload: &Workload) -> Self {
        let config = Arc::new(workload.network.clone());
        let hosts = 0..workload.count_daemon_hosts() as u32;
        let create_sender = |host| {
            let uplink = Uplink::new(config.clone(), host, workload.seed);
            Mutex::new(Sender { uplink, latest_sent_at_us: 0, sent_bytes: Vec::new() })
        };
        Self {
            senders: hosts.clone().map(create_sender).collect(),
            downlinks: hosts.map(|host| Mutex::new(Downlink::new(&config, host))).collect(),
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

    pub fn count_recent_bytes(&self, now_us: i64) -> Vec<u64> {
        let first_bucket = ((now_us - RECENT_INTERVAL_US).max(0) / BUCKET_US) as usize;
        self.senders
            .iter()
            .map(|sender| sender.lock().sent_bytes.iter().skip(first_bucket).sum())
            .collect()
    }

    pub fn record_wire_bytes(&self, recorder: &Recorder) {
        for (sender, host) in self.senders.iter().zip(0..) {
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
        // Several threads read one sender's datagrams, and the model's time must not decrease.
        sender.latest_sent_at_us = sender.latest_sent_at_us.max(datagram.sent_at_us);
        let destination = datagram.destination as u32;
        sender.uplink.send_datagram(sender.latest_sent_at_us, destination, datagram.payload_bytes)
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
