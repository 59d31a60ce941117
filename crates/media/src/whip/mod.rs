//! The WebRTC side of a WHIP (RFC 9725) connection: ICE-lite, DTLS and SRTP, by str0m.

mod offer;
mod synchronizer;

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use bytes::Bytes;
use str0m::media::{KeyframeRequestKind, MediaData, MediaKind, Mid};
use str0m::net::{Protocol, Receive, Transmit};
use str0m::{Candidate, Event, IceCreds, Input, Output, Rtc, RtcError};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::to_microseconds;

use self::offer::{list_offered_streams, parse_offer};
use self::synchronizer::{RtpFrameTime, SenderReport, Synchronizer};
use crate::codec::Codec;
use crate::ingest::{LossCause, SourceEvent, SourceFrame, StreamDescription};

/// A lost audio packet delays its successors by this much of their delivery deadline.
const AUDIO_REORDERING_TIMEOUT: Duration = Duration::from_millis(40);
const KEYFRAME_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
const REMB_INTERVAL: Duration = Duration::from_secs(1);
/// An encoder that sends nothing for this long, not even a consent check, has disconnected.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub enum WhipError {
    #[error("invalid SDP offer: {0}")]
    InvalidOffer(String),
    #[error("WebRTC failed: {0}")]
    Rtc(RtcError),
    #[error("WebRTC failed: {0}; check that the encoder's certificate is ECDSA, not RSA")]
    Dtls(RtcError),
    #[error("the encoder sent nothing for {IDLE_TIMEOUT:?}")]
    IdleTimeout,
}

impl From<RtcError> for WhipError {
    fn from(error: RtcError) -> Self {
        if matches!(error, RtcError::Dtls(_)) { Self::Dtls(error) } else { Self::Rtc(error) }
    }
}

pub enum WhipOutput {
    Transmit {
        source: SocketAddr,
        destination: SocketAddr,
        datagram: Vec<u8>,
    },
    Event(SourceEvent),
    /// Nothing is pending. Call `handle_timeout` at this time.
    Timeout(Instant),
    Closed,
}

struct WhipStream {
    mid: Mid,
    description: StreamDescription,
    has_frames: bool,
    next_keyframe_request_at: Instant,
}

/// After each other call, drain `poll_output` up to its `Timeout`.
pub struct WhipReceiver {
    rtc: Rtc,
    streams: Vec<WhipStream>,
    synchronizer: Synchronizer,
    events: VecDeque<SourceEvent>,
    bitrate_limit_bps: Option<u64>,
    next_remb_at: Instant,
    created_at: Instant,
    expires_at: Instant,
}

impl WhipReceiver {
    /// Returns the receiver and its SDP answer. `local_addresses` are its candidates, the
    /// preferred one first. `ice_secrets` must be unpredictable.
    pub fn accept_offer(
        now: Instant,
        offer: &str,
        local_addresses: &[SocketAddr],
        ice_secrets: (u64, u128),
    ) -> Result<(Self, String), WhipError> {
        let offer = parse_offer(offer).map_err(WhipError::InvalidOffer)?;
        let offered_streams = list_offered_streams(&offer);
        let mut rtc = build_rtc(now, ice_secrets);
        for address in local_addresses {
            rtc.add_local_candidate(Candidate::host(*address, "udp").map_err(RtcError::from)?);
        }
        let answer = rtc.sdp_api().accept_offer(offer);
        let answer = answer.map_err(|error| WhipError::InvalidOffer(error.to_string()))?;
        let build_stream = |(mid, codec_names)| {
            let media = rtc.media(mid)?;
            let codec = if media.kind() == MediaKind::Video { Codec::H264 } else { Codec::Opus };
            let description = StreamDescription {
                kind: codec.kind(),
                codec: if media.remote_pts().is_empty() { Err(codec_names) } else { Ok(codec) },
            };
            Some(WhipStream { mid, description, has_frames: false, next_keyframe_request_at: now })
        };
        let receiver = Self {
            streams: offered_streams.into_iter().filter_map(build_stream).collect(),
            rtc,
            synchronizer: Synchronizer::default(),
            events: VecDeque::new(),
            bitrate_limit_bps: None,
            next_remb_at: now,
            created_at: now,
            expires_at: now + IDLE_TIMEOUT,
        };
        Ok((receiver, answer.to_sdp_string()))
    }

    /// Returns the streams that the encoder offers to send, in the order of its media lines.
    pub fn list_streams(&self) -> Vec<StreamDescription> {
        self.streams.iter().map(|stream| stream.description.clone()).collect()
    }

    /// Caps an adaptive encoder through REMB. It would otherwise fill the local network.
    pub fn set_bitrate_limit(&mut self, limit_bps: u64) {
        self.bitrate_limit_bps = Some(limit_bps);
    }

    /// Ignores a datagram that is malformed or does not come from the encoder.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        source: SocketAddr,
        destination: SocketAddr,
        datagram: &[u8],
    ) -> Result<(), WhipError> {
        let receive = Receive::new(Protocol::Udp, source, destination, datagram);
        if let Ok(input) = receive.map(|receive| Input::Receive(now, receive))
            && self.rtc.accepts(&input)
        {
            self.expires_at = now + IDLE_TIMEOUT;
            self.rtc.handle_input(input)?;
        }
        Ok(())
    }

    pub fn handle_timeout(&mut self, now: Instant) -> Result<(), WhipError> {
        if now >= self.expires_at {
            return Err(WhipError::IdleTimeout);
        }
        Ok(self.rtc.handle_input(Input::Timeout(now))?)
    }

    /// Sends a picture loss indication, unless one was sent recently.
    pub fn request_keyframe(&mut self, now: Instant, stream_index: usize) {
        let stream = &mut self.streams[stream_index];
        if now >= stream.next_keyframe_request_at
            && let Some(rtp_stream) = self.rtc.direct_api().stream_rx_by_mid(stream.mid, None)
        {
            stream.next_keyframe_request_at = now + KEYFRAME_REQUEST_INTERVAL;
            rtp_stream.request_keyframe(KeyframeRequestKind::Pli);
        }
    }

    /// Tells the encoder that the connection ends.
    pub fn close(&mut self) -> Result<(), WhipError> {
        Ok(self.rtc.close()?)
    }

    pub fn poll_output(&mut self) -> Result<WhipOutput, WhipError> {
        while self.rtc.is_alive() {
            if let Some(event) = self.events.pop_front() {
                return Ok(WhipOutput::Event(event));
            }
            match self.rtc.poll_output() {
                Ok(Output::Timeout(at)) => return Ok(WhipOutput::Timeout(at.min(self.expires_at))),
                Ok(Output::Transmit(Transmit { source, destination, contents, .. })) => {
                    let datagram = contents.into();
                    return Ok(WhipOutput::Transmit { source, destination, datagram });
                }
                Ok(Output::Event(Event::Closed)) => break,
                Ok(Output::Event(Event::MediaData(data))) => self.handle_media(data),
                Ok(Output::Event(_)) => {}
                Err(RtcError::Packet(mid, ..)) => self.report_data_loss(mid),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(WhipOutput::Closed)
    }

    fn report_data_loss(&mut self, mid: Mid) {
        let index = self.streams.iter().position(|stream| stream.mid == mid && stream.has_frames);
        let cause = LossCause::MissingPackets;
        self.events.extend(index.map(|stream_index| SourceEvent::DataLoss { stream_index, cause }));
    }

    fn handle_media(&mut self, data: MediaData) {
        let Some(stream_index) = self.streams.iter().position(|stream| stream.mid == data.mid)
        else {
            return;
        };
        // An encoder replaces the previous one only once its media arrives.
        if !self.streams.iter().any(|stream| stream.has_frames) {
            self.events.push_back(SourceEvent::Streams(self.list_streams()));
        }
        if !data.contiguous {
            self.report_data_loss(data.mid);
        }
        self.streams[stream_index].has_frames = true;
        if self.streams[stream_index].description.kind == TrackKind::Video {
            self.announce_bitrate_limit(data.network_time, data.mid);
        }
        // Chromium probes its bandwidth with padding packets, which str0m emits as empty frames.
        if !data.data.is_empty() {
            self.emit_frame(stream_index, data);
        }
    }

    fn announce_bitrate_limit(&mut self, now: Instant, mid: Mid) {
        if let Some(limit_bps) = self.bitrate_limit_bps.filter(|_| now >= self.next_remb_at)
            && let Some(rtp_stream) = self.rtc.direct_api().stream_rx_by_mid(mid, None)
        {
            self.next_remb_at = now + REMB_INTERVAL;
            rtp_stream.request_remb(limit_bps.into());
        }
    }

    fn emit_frame(&mut self, stream_index: usize, data: MediaData) {
        let frame_time = RtpFrameTime {
            arrival_us: to_microseconds(data.network_time - self.created_at),
            rtp_timestamp: data.time.numer() as u32,
            clock_rate: data.time.denom(),
            report: data.last_sender_info.map(|info| SenderReport {
                wall_clock_us: info
                    .ntp_time
                    .duration_since(std::time::UNIX_EPOCH)
                    .map_or(0, to_microseconds),
                rtp_timestamp: info.rtp_time.numer() as u32,
            }),
        };
        let time_us = self.synchronizer.map_frame(stream_index, frame_time);
        self.events.push_back(SourceEvent::Frame(SourceFrame {
            stream_index,
            presentation_time_us: time_us,
            decode_time_us: time_us,
            payload: Bytes::from_owner(data.data),
        }));
    }
}

fn build_rtc(now: Instant, (username, password): (u64, u128)) -> Rtc {
    let credentials =
        IceCreds { ufrag: format!("{username:016x}"), pass: format!("{password:032x}") };
    Rtc::builder()
        .set_ice_lite(true)
        .set_local_ice_credentials(credentials)
        .clear_codecs()
        .enable_h264(true)
        .enable_opus(true, false)
        .set_reordering_timeout_audio(Some(AUDIO_REORDERING_TIMEOUT))
        .build(now)
}

#[cfg(test)]
mod tests;
