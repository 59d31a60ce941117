//! The UDP port, TCP port or pipe on which a host waits for MPEG-TS.

use std::net::{Ipv4Addr, SocketAddr};
use std::str::FromStr;
use std::time::Duration;

use anyhow::Context;
use axum::serve::Listener;
use futures_util::StreamExt;
use tokio::net::{TcpListener, UdpSocket};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_util::io::ReaderStream;
use trackmesh_media::ingest::TrackMapping;
use trackmesh_media::mpegts::Framing;
use trackmesh_protocol::validation::InvalidValue;
use trackmesh_support::{bind_tcp_listener, bind_udp_socket};

use super::mpegts::receive_byte_stream;
use super::udp::receive_datagrams;
use super::udp_receiver::UdpReceiver;
use crate::handle::HostHandle;

const READ_BUFFER_BYTES: usize = 64 << 10;
const PIPE_RETRY_INTERVAL: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Endpoint {
    Udp(SocketAddr),
    Tcp(SocketAddr),
    Pipe,
}

/// `udp://[IP]:PORT`, `tcp://[IP]:PORT` or `pipe:`, optionally with a track mapping as its query.
/// The IP address defaults to loopback.
#[derive(Clone, Debug)]
pub struct IngestAddress {
    endpoint: Endpoint,
    mapping: TrackMapping,
}

impl IngestAddress {
    pub fn is_pipe(&self) -> bool {
        self.endpoint == Endpoint::Pipe
    }
}

impl FromStr for IngestAddress {
    type Err = InvalidValue;

    fn from_str(text: &str) -> Result<Self, InvalidValue> {
        let text = text.trim();
        let (endpoint, query) = text.split_once('?').unwrap_or((text, ""));
        let endpoint = parse_endpoint(&endpoint.to_ascii_lowercase()).ok_or_else(|| {
            let reason = "must be udp://:PORT, tcp://:PORT, either with an IP address, or pipe:";
            InvalidValue::new("ingest", text, reason)
        })?;
        let parameters = url::form_urlencoded::parse(query.as_bytes()).into_owned();
        Ok(Self { endpoint, mapping: TrackMapping::from_parameters(parameters)? })
    }
}

fn parse_endpoint(text: &str) -> Option<Endpoint> {
    if matches!(text, "pipe:" | "pipe:0" | "-") {
        return Some(Endpoint::Pipe);
    }
    let (scheme, authority) = text.trim_end_matches('/').split_once("://")?;
    let address = match authority.split_once(':')? {
        ("" | "localhost", port) => (Ipv4Addr::LOCALHOST, port.parse().ok()?).into(),
        _ => authority.parse().ok()?,
    };
    match scheme {
        "udp" => Some(Endpoint::Udp(address)),
        "tcp" => Some(Endpoint::Tcp(address)),
        _ => None,
    }
}

enum Input {
    Udp(UdpReceiver),
    Tcp(TcpListener),
    Pipe,
}

pub struct IngestListener {
    input: Input,
    mapping: TrackMapping,
}

impl IngestListener {
    pub async fn bind(IngestAddress { endpoint, mapping }: IngestAddress) -> anyhow::Result<Self> {
        let input = match endpoint {
            Endpoint::Udp(address) => bind_udp_socket(address)
                .and_then(UdpSocket::from_std)
                .and_then(UdpReceiver::new)
                .map(Input::Udp),
            Endpoint::Tcp(address) => Ok(Input::Tcp(bind_tcp_listener(address)?)),
            Endpoint::Pipe => Ok(Input::Pipe),
        };
        let input = input.with_context(|| format!("cannot listen on ingest={endpoint:?}"))?;
        let listener = Self { input, mapping };
        match listener.local_address() {
            Some(address) if !address.ip().is_loopback() => {
                tracing::warn!(%address, "anyone who can reach this ingest address can publish");
            }
            Some(address) => tracing::info!(%address, "waiting for MPEG-TS"),
            None => tracing::info!("reading MPEG-TS from standard input"),
        }
        Ok(listener)
    }

    pub fn local_address(&self) -> Option<SocketAddr> {
        match &self.input {
            Input::Udp(receiver) => receiver.0.local_addr().ok(),
            Input::Tcp(listener) => listener.local_addr().ok(),
            Input::Pipe => None,
        }
    }

    /// Publishes through `host` until the future is dropped or the pipe ends. An encoder's error
    /// goes to the log and the media status, and ends only its own connection.
    pub async fn serve(self, host: HostHandle) {
        match self.input {
            Input::Udp(receiver) => receive_datagrams(receiver, host, self.mapping).await,
            Input::Tcp(listener) => accept_connections(listener, host, self.mapping).await,
            Input::Pipe => receive_pipe(host, self.mapping).await,
        }
    }
}

/// A pipe cannot reconnect, so a refused one is read on and retried.
async fn receive_pipe(host: HostHandle, mapping: TrackMapping) {
    let mut chunks = ReaderStream::with_capacity(tokio::io::stdin(), READ_BUFFER_BYTES).fuse();
    let mut framing = Framing::ByteStream;
    while receive_byte_stream(&host, "pipe".into(), mapping.clone(), framing, &mut chunks)
        .await
        .is_err()
        && timeout(PIPE_RETRY_INTERVAL, chunks.by_ref().count()).await.is_err()
    {
        framing = Framing::Datagrams;
    }
    tracing::warn!("standard input has ended; the host continues to relay");
}

async fn accept_connections(mut listener: TcpListener, host: HostHandle, mapping: TrackMapping) {
    let mut connections = JoinSet::new();
    loop {
        let (stream, source) = Listener::accept(&mut listener).await;
        while connections.try_join_next().is_some() {}
        let (host, mapping) = (host.clone(), mapping.clone());
        let chunks = ReaderStream::with_capacity(stream, READ_BUFFER_BYTES);
        connections.spawn(async move {
            receive_byte_stream(
                &host,
                format!("tcp {source}"),
                mapping,
                Framing::ByteStream,
                chunks,
            )
            .await
        });
    }
}
