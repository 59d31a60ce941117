//! MPEG-TS over UDP, where each source address stands for one encoder connection.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use tokio::time::{MissedTickBehavior, interval};
use trackmesh_media::ingest::TrackMapping;
use trackmesh_media::mpegts::Framing;

use super::mpegts::MpegTsIngest;
use super::session::IngestSession;
use super::udp_receiver::{ReceivedDatagram, UdpReceiver};
use crate::handle::HostHandle;

pub const MAX_DATAGRAM_BYTES: usize = 1 << 16;
/// A source that is silent for this many intervals has disconnected, and a refused one is retried.
/// A pause of this process counts as one interval, so the backlog keeps its clock mapping.
const MAX_IDLE_INTERVALS: u32 = 3;
/// A silent source keeps its mapping until its socket closes. After this, its status says closed.
const MAX_STALLED_INTERVALS: u32 = 60;
const EXPIRY_INTERVAL: Duration = Duration::from_secs(1);
const MAX_SOURCES: usize = 16;

enum SourceState {
    Connected(Box<MpegTsIngest>),
    Refused,
}

struct Source {
    state: SourceState,
    idle_intervals: u32,
}

/// Returns whether `address` is on loopback and its port is still bound.
fn has_local_socket(address: SocketAddr) -> bool {
    let any_ip: IpAddr =
        if address.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    // Windows reports a conflict only with a socket that is bound to the same IP address.
    address.ip().is_loopback()
        && [address.ip(), any_ip]
            .iter()
            .any(|ip| std::net::UdpSocket::bind((*ip, address.port())).is_err())
}

pub async fn receive_datagrams(receiver: UdpReceiver, host: HostHandle, mapping: TrackMapping) {
    let mut sources = HashMap::<SocketAddr, Source>::new();
    let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
    let mut previous_drop_count = 0;
    let mut expiry_timer = interval(EXPIRY_INTERVAL);
    expiry_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            result = receiver.receive_datagram(&mut buffer) => {
                let Ok(ReceivedDatagram { length, source: address, drop_count }) = result else {
                    tracing::debug!(error = ?result.err(), "cannot receive a datagram");
                    continue;
                };
                if std::mem::replace(&mut previous_drop_count, drop_count) != drop_count {
                    sources.values_mut().for_each(Source::record_loss);
                }
                if !sources.contains_key(&address) {
                    remove_ended_sources(&mut sources);
                }
                if sources.len() < MAX_SOURCES || sources.contains_key(&address) {
                    let open_source = || Source::open(&host, address, &mapping);
                    let source = sources.entry(address).or_insert_with(open_source);
                    source.handle_datagram(&buffer[..length]).await;
                } else {
                    tracing::debug!(%address, source_count = sources.len(), "datagram discarded");
                }
            }
            _ = expiry_timer.tick(), if !sources.is_empty() => sources.retain(|address, source| {
                source.idle_intervals = source.idle_intervals.saturating_add(1);
                if source.idle_intervals == MAX_STALLED_INTERVALS {
                    source.set_open(false);
                }
                source.idle_intervals < MAX_IDLE_INTERVALS || source.is_stalled(*address)
            }),
        }
    }
}

/// Removes the local sources whose socket has closed and, if there is no room, the longest stalled one.
fn remove_ended_sources(sources: &mut HashMap<SocketAddr, Source>) {
    sources.retain(|address, _| !address.ip().is_loopback() || has_local_socket(*address));
    let stalled = sources.iter().filter(|(_, source)| source.idle_intervals >= MAX_IDLE_INTERVALS);
    if let Some((&address, _)) = stalled.max_by_key(|(_, source)| source.idle_intervals)
        && sources.len() >= MAX_SOURCES
    {
        sources.remove(&address);
    }
}

impl Source {
    fn open(host: &HostHandle, address: SocketAddr, mapping: &TrackMapping) -> Self {
        let session = IngestSession::open(host, format!("udp {address}"), mapping.clone());
        let state = session.map_or(SourceState::Refused, |session| {
            SourceState::Connected(Box::new(MpegTsIngest::new(session, Framing::Datagrams)))
        });
        Self { state, idle_intervals: 0 }
    }

    fn is_stalled(&self, address: SocketAddr) -> bool {
        matches!(&self.state, SourceState::Connected(ingest) if ingest.session.has_streams())
            && (!address.ip().is_loopback() || has_local_socket(address))
    }

    fn record_loss(&mut self) {
        if let SourceState::Connected(ingest) = &mut self.state {
            ingest.demuxer.record_loss();
        }
    }

    fn set_open(&self, is_open: bool) {
        if let SourceState::Connected(ingest) = &self.state {
            ingest.session.set_open(is_open);
        }
    }

    async fn handle_datagram(&mut self, datagram: &[u8]) {
        if self.idle_intervals >= MAX_STALLED_INTERVALS {
            self.set_open(true);
        }
        if !matches!(self.state, SourceState::Refused) {
            self.idle_intervals = 0;
        }
        if let SourceState::Connected(ingest) = &mut self.state
            && ingest.handle_input(datagram).await.is_err()
        {
            self.state = SourceState::Refused;
        }
    }
}
