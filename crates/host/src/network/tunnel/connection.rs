//! The wire protocol of a tunnel: TLS 1.3, then messages with a 2-byte big-endian length.
//!
//! The client's first message is the version, its 4-byte host ID and its proof, and the server's
//! is its proof. A proof is a MAC of the TLS exporter value under the pairwise key, so it fails if
//! a third party terminates the TLS connection. Each later message is one link datagram.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use bytes::{Buf, Bytes};
use futures_util::{SinkExt, StreamExt, TryStreamExt, stream};
use ring::hmac;
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use tokio_rustls::rustls::ConnectionCommon;
use tokio_rustls::{TlsAcceptor, TlsConnector, TlsStream};
use tokio_util::codec::{Framed, LengthDelimitedCodec};
use trackmesh_host_core::MAX_DATAGRAM_BYTES;
use trackmesh_protocol::ids::HostId;
use trackmesh_support::connect_tcp_stream;
use trackmesh_support::tls::create_channel_binding_client_config;

use super::TunnelEvent;
use crate::socket::limit_unsent_bytes;

const TUNNEL_VERSION: u8 = 1;
const EXPORTER_LABEL: &[u8] = b"EXPORTER-trackmesh-tunnel";
/// A link sends a heartbeat at least every 250 ms, and a handshake every second.
const IDLE_TIMEOUT: Duration = Duration::from_millis(1500);
const SEND_QUEUE_LENGTH: usize = 2048;
/// A datagram that has waited this long for TCP is dropped, as by a router.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(150);
const MAX_DATAGRAMS_PER_EVENT: usize = 64;

pub type Tunnel = Framed<TlsStream<TcpStream>, LengthDelimitedCodec>;

pub async fn connect_tunnel(
    address: SocketAddr,
    host: HostId,
    key: &hmac::Key,
) -> anyhow::Result<Tunnel> {
    let stream = connect_tcp_stream(address).await?;
    let connector = TlsConnector::from(Arc::new(create_channel_binding_client_config()));
    let stream = connector.connect(address.ip().into(), stream).await?;
    let [client_binding, server_binding] = export_bindings(stream.get_ref().1)?;
    let mut tunnel = frame_stream(stream.into())?;
    let proof = hmac::sign(key, &client_binding);
    let hello = [&[TUNNEL_VERSION], &host.0.to_be_bytes()[..], proof.as_ref()].concat();
    tunnel.send(Bytes::from(hello)).await?;
    let proof = tunnel.try_next().await?.context("the relay node refused the tunnel")?;
    ensure!(hmac::verify(key, &server_binding, &proof).is_ok(), "the relay node's proof is wrong");
    Ok(tunnel)
}

/// Also returns the value that `list_keys` pairs with the key of the client's proof.
pub async fn accept_tunnel<T>(
    stream: TcpStream,
    acceptor: &TlsAcceptor,
    list_keys: impl FnOnce(HostId) -> Vec<(hmac::Key, T)>,
) -> anyhow::Result<(Tunnel, HostId, T)> {
    let stream = acceptor.accept(stream).await?;
    let [client_binding, server_binding] = export_bindings(stream.get_ref().1)?;
    let mut tunnel = frame_stream(stream.into())?;
    let mut hello = tunnel.try_next().await?.context("the client closed the connection")?;
    let version = hello.try_get_u8()?;
    ensure!(version == TUNNEL_VERSION, "tunnel version={version}, expected {TUNNEL_VERSION}");
    let peer = HostId(hello.try_get_u32()?);
    let (key, recipient) = (list_keys(peer).into_iter())
        .find(|(key, _)| hmac::verify(key, &client_binding, &hello).is_ok())
        .with_context(|| format!("host={peer} is unknown or its proof is wrong"))?;
    tunnel.send(Bytes::copy_from_slice(hmac::sign(&key, &server_binding).as_ref())).await?;
    Ok((tunnel, peer, recipient))
}

/// Runs until the connection fails or the driver drops the send queue.
pub async fn exchange_datagrams(
    tunnel: Tunnel,
    peer: HostId,
    events: &mpsc::Sender<TunnelEvent>,
) -> anyhow::Result<()> {
    let (sender, mut queue) = mpsc::channel::<(Instant, Bytes)>(SEND_QUEUE_LENGTH);
    events.send(TunnelEvent::Opened(peer, sender)).await?;
    let (sink, incoming) = tunnel.split::<Bytes>();
    let outgoing = stream::poll_fn(|context| queue.poll_recv(context));
    let outgoing = outgoing.filter_map(|(queued_at, datagram)| {
        std::future::ready((queued_at.elapsed() < MAX_QUEUE_DELAY).then_some(Ok(datagram)))
    });
    let mut batches = incoming.try_ready_chunks(MAX_DATAGRAMS_PER_EVENT);
    let receive_datagrams = async {
        while let Some(batch) = timeout(IDLE_TIMEOUT, batches.try_next()).await?? {
            events.send(TunnelEvent::Datagrams(peer, batch)).await?;
        }
        Ok(())
    };
    let result = tokio::select! {
        result = outgoing.forward(sink) => result.map_err(anyhow::Error::from),
        result = receive_datagrams => result,
    };
    drop(queue);
    events.send(TunnelEvent::Closed).await?;
    result
}

/// Returns the values that the client and the server authenticate.
fn export_bindings<T>(connection: &ConnectionCommon<T>) -> anyhow::Result<[[u8; 32]; 2]> {
    let export_binding =
        |role: &[u8]| connection.export_keying_material([0; 32], EXPORTER_LABEL, Some(role));
    Ok([export_binding(b"client")?, export_binding(b"server")?])
}

fn frame_stream(stream: TlsStream<TcpStream>) -> anyhow::Result<Tunnel> {
    limit_unsent_bytes(stream.get_ref().0)?;
    Ok(LengthDelimitedCodec::builder()
        .length_field_type::<u16>()
        .max_frame_length(MAX_DATAGRAM_BYTES)
        .new_framed(stream))
}
