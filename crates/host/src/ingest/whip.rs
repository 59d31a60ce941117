//! The task of one WHIP connection.

use std::net::IpAddr;
use std::time::Instant;

use tokio::time::sleep_until;
use tokio_util::sync::{CancellationToken, DropGuard};
use trackmesh_media::ingest::{SourceEvent, TrackMapping};
use trackmesh_media::whip::{WhipDatagram, WhipError, WhipOutput, WhipReceiver};
use trackmesh_protocol::api::Problem;

use super::session::IngestSession;
use super::udp::MAX_DATAGRAM_BYTES;
use super::whip_recovery::{ALERT_COPY_COUNT, store_notification};
use super::whip_sockets::{CandidateSockets, ReceivedDatagram};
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

/// Starts to receive from the encoder whose request arrived at `local_ip`. Returns the
/// connection's ID and SDP answer.
pub async fn start_whip_connection(
    host: &HostHandle,
    local_ip: IpAddr,
    mapping: TrackMapping,
    offer: &str,
) -> Result<(String, String), Problem> {
    let mut session = IngestSession::open(host, "whip".into(), mapping)?;
    let negotiate = async {
        let sockets = CandidateSockets::bind(local_ip).map_err(convert_socket_error)?;
        let addresses = sockets.list_addresses();
        let (receiver, answer) =
            WhipReceiver::accept_offer(Instant::now(), offer, &addresses, rand::random())
                .map_err(convert_whip_error)?;
        let targets = session.assign_tracks(&receiver.list_streams()).await?;
        session.wait_for_tracks(&targets).await?;
        let bitrates_bps = session.list_video_bitrates_bps(&targets).await;
        let answer = receiver.limit_stream_bitrates(&answer, &bitrates_bps);
        Ok((sockets, receiver, answer))
    };
    let (sockets, receiver, answer) =
        negotiate.await.inspect_err(|problem| session.record_error(problem))?;
    session.may_stop_streams = receiver.is_browser;
    let (id, close_request) = session.record.enable_close_request();
    let (host, close_notification) = (host.clone(), None);
    let connection =
        WhipConnection { host, sockets, receiver, session, close_request, close_notification };
    tokio::spawn(connection.run());
    Ok((id, answer))
}

struct WhipConnection {
    host: HostHandle,
    sockets: CandidateSockets,
    receiver: WhipReceiver,
    session: IngestSession,
    close_request: CancellationToken,
    /// With the guard of its stored copy.
    close_notification: Option<(WhipDatagram, Option<DropGuard>)>,
}

impl WhipConnection {
    async fn run(mut self) {
        if let Err(problem) = self.receive_media().await {
            self.session.record_error(&problem);
        }
        if let Some((notification, _)) = &self.close_notification {
            for _ in 0..ALERT_COPY_COUNT {
                self.send_datagram(notification).await;
            }
        }
    }

    async fn send_datagram(&self, WhipDatagram { source, destination, contents }: &WhipDatagram) {
        if let Err(error) = self.sockets.send_datagram(*source, *destination, contents).await {
            tracing::debug!(%error, "cannot send to the WHIP encoder");
        }
    }

    async fn receive_media(&mut self) -> Result<(), Problem> {
        let mut buffer = vec![0; MAX_DATAGRAM_BYTES];
        while let Some(timeout) = self.flush_outputs().await? {
            let result = tokio::select! {
                biased;
                () = self.close_request.cancelled() => break,
                () = self.host.calls.closed() => break,
                received = self.sockets.receive_datagram(&mut buffer) => {
                    let Some(ReceivedDatagram { source, destination, length }) = received else {
                        continue;
                    };
                    let datagram = &buffer[..length];
                    self.receiver.handle_datagram(Instant::now(), source, destination, datagram)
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
                WhipOutput::Transmit(datagram) => self.send_datagram(&datagram).await,
                WhipOutput::CloseNotification(notification) => {
                    let directory = self.host.whip_state_directory.as_deref().cloned();
                    let guard =
                        directory.map(|directory| store_notification(directory, &notification));
                    self.close_notification = Some((notification, guard));
                }
                WhipOutput::Event(SourceEvent::Frame(frame)) => {
                    let stream_index = frame.stream_index;
                    self.session.handle_event(SourceEvent::Frame(frame)).await?;
                    if self.receiver.poll_bitrate_request(stream_index)
                        && let Some(limit_bps) = self.session.find_video_bitrate_bps().await
                    {
                        self.receiver.announce_bitrate_limit(stream_index, limit_bps);
                    }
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
