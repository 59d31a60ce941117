//! The socket and the task of one WHIP connection.

use std::net::IpAddr;
use std::time::Instant;

use tokio::net::UdpSocket;
use tokio::time::sleep_until;
use tokio_util::sync::CancellationToken;
use trackmesh_media::ingest::{SourceEvent, TrackMapping};
use trackmesh_media::whip::{WhipError, WhipOutput, WhipReceiver};
use trackmesh_protocol::api::Problem;
use trackmesh_support::bind_udp_socket;

use super::session::IngestSession;
use super::udp::MAX_DATAGRAM_BYTES;
use crate::handle::HostHandle;

fn convert_whip_error(error: WhipError) -> Problem {
    match error {
        WhipError::InvalidOffer(_) => Problem::new(400, "invalid_offer", error),
        _ => Problem::new(500, "webrtc_failed", error),
    }
}

fn convert_socket_error(error: std::io::Error) -> Problem {
    Problem::new(500, "webrtc_failed", format!("cannot open a UDP socket: {error}"))
}

/// Starts to receive on a free UDP port of `local_ip`. Returns the connection's ID and SDP answer.
pub async fn start_whip_connection(
    host: &HostHandle,
    local_ip: IpAddr,
    mapping: TrackMapping,
    offer: &str,
) -> Result<(String, String), Problem> {
    let session = IngestSession::open(host, "whip".into(), mapping)?;
    let negotiate = async {
        let socket = bind_udp_socket((local_ip, 0).into())
            .and_then(UdpSocket::from_std)
            .map_err(convert_socket_error)?;
        let address = socket.local_addr().map_err(convert_socket_error)?;
        let (mut receiver, answer) =
            WhipReceiver::accept_offer(Instant::now(), offer, address, rand::random())
                .map_err(convert_whip_error)?;
        let (_, video_bitrate_bps) = session.assign_tracks(&receiver.list_streams()).await?;
        receiver.set_bitrate_limit(video_bitrate_bps);
        Ok((socket, receiver, answer))
    };
    let (socket, receiver, answer) =
        negotiate.await.inspect_err(|problem| session.record.record_error(problem))?;
    let (id, close_request) = session.record.enable_close_request();
    tokio::spawn(
        WhipConnection { host: host.clone(), socket, receiver, session, close_request }.run(),
    );
    Ok((id, answer))
}

struct WhipConnection {
    host: HostHandle,
    socket: UdpSocket,
    receiver: WhipReceiver,
    session: IngestSession,
    close_request: CancellationToken,
}

impl WhipConnection {
    async fn run(mut self) {
        if let Err(problem) = self.receive_media().await {
            self.session.record.record_error(&problem);
        }
        if self.receiver.close().is_err() || self.flush_outputs().await.is_err() {
            tracing::debug!("cannot notify the WHIP encoder of the close");
        }
    }

    async fn receive_media(&mut self) -> Result<(), Problem> {
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
        while let Some(timeout) = self.flush_outputs().await? {
            let result = tokio::select! {
                biased;
                () = self.close_request.cancelled() => break,
                () = self.host.calls.closed() => break,
                result = self.socket.recv_from(&mut buffer) => {
                    // Windows reports an earlier datagram's ICMP error here.
                    let Ok((length, source)) = result else { continue };
                    self.receiver.handle_datagram(Instant::now(), source, &buffer[..length])
                }
                () = sleep_until(timeout.into()) => self.receiver.handle_timeout(Instant::now()),
            };
            result.map_err(convert_whip_error)?;
        }
        Ok(())
    }

    /// Returns the next timeout, or `None` if the connection has closed.
    async fn flush_outputs(&mut self) -> Result<Option<Instant>, Problem> {
        loop {
            match self.receiver.poll_output().map_err(convert_whip_error)? {
                WhipOutput::Transmit { destination, datagram } => {
                    if let Err(error) = self.socket.send_to(&datagram, destination).await {
                        tracing::debug!(%error, "cannot send to the WHIP encoder");
                    }
                }
                WhipOutput::Event(SourceEvent::Frame(frame)) => {
                    let stream_index = frame.stream_index;
                    self.session.handle_event(SourceEvent::Frame(frame)).await?;
                    if self.session.needs_keyframe(stream_index) {
                        self.receiver.request_keyframe(Instant::now(), stream_index);
                    }
                }
                WhipOutput::Event(event) => self.session.handle_event(event).await?,
                WhipOutput::Timeout(timeout) => return Ok(Some(timeout)),
                WhipOutput::Closed => return Ok(None),
            }
        }
    }
}
