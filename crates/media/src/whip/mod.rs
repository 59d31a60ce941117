//! The WebRTC side of a WHIP (RFC 9725) connection: ICE-lite, DTLS and SRTP, by str0m and `rtc-dtls`.

mod dtls;
mod offer;
mod picture_assembler;
mod repair_window;
mod synchronizer;

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use str0m::format::CodecConfig;
use str0m::media::{KeyframeRequestKind, MediaData, MediaKind, Mid, Pt, Rid};
use str0m::net::{Protocol, Receive, Transmit};
use str0m::{Candidate, Event, IceCreds, Input, Output, Rtc, RtcError};
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::to_microseconds;

use self::dtls::{create_crypto_provider, is_close_notification};
use self::offer::{
    OfferedStream, insert_bitrate_limits, is_browser, list_offered_streams, parse_offer,
    reports_capture_time, restore_payload_types, select_formats,
};
use self::picture_assembler::PictureAssembler;
use self::repair_window::{RepairWindow, RtpHeader, parse_rtp_header};
use self::synchronizer::{RtpFrameTime, SenderReport, Synchronizer};
use crate::codec::Codec;
use crate::ingest::{IngestWarning, LossCause, SourceEvent, SourceFrame, StreamDescription};

/// A lost audio packet delays its successors by this much of their delivery deadline. str0m
/// sends its NACK within 33 ms.
const AUDIO_REORDERING_TIMEOUT: Duration = Duration::from_millis(70);
const KEYFRAME_REQUEST_INTERVAL: Duration = Duration::from_millis(500);
/// From the encoder's first frame until a stream without frames is reported.
const FIRST_FRAME_TIMEOUT: Duration = Duration::from_secs(5);
/// An unknown SSRC replaces one that has been silent for this long.
const SSRC_TIMEOUT: Duration = Duration::from_millis(200);
const REMB_INTERVAL: Duration = Duration::from_secs(1);
/// An encoder that sends nothing for this long, not even a consent check, has disconnected.
const IDLE_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Debug, thiserror::Error)]
pub enum WhipError {
    #[error("invalid SDP offer: {0}")]
    InvalidOffer(String),
    #[error("WebRTC failed: {0}")]
    Rtc(RtcError),
    #[error("the DTLS handshake failed; the host's log has the cause")]
    Dtls,
    #[error("the encoder sent nothing for {IDLE_TIMEOUT:?}")]
    IdleTimeout,
    #[error("{0}")]
    UnknownMedia(IngestWarning),
}

impl From<RtcError> for WhipError {
    fn from(error: RtcError) -> Self {
        if matches!(error, RtcError::Dtls(_)) { Self::Dtls } else { Self::Rtc(error) }
    }
}

pub struct WhipDatagram {
    pub source: SocketAddr,
    pub destination: SocketAddr,
    pub contents: Vec<u8>,
}

pub enum WhipOutput {
    Transmit(WhipDatagram),
    /// The datagram that tells the encoder that the connection has ended. It stays valid without
    /// this receiver. The caller keeps it, and sends it at the end.
    CloseNotification(WhipDatagram),
    Event(SourceEvent),
    /// Nothing is pending. Call `handle_timeout` at this time.
    Timeout(Instant),
    Closed,
}

struct WhipStream {
    mid: Mid,
    rid: Option<Rid>,
    description: StreamDescription,
    payload_types: Vec<Pt>,
    ssrc: Option<u32>,
    last_packet_at: Option<Instant>,
    has_frames: bool,
    answers_nacks: bool,
    /// Present once the stream is known to retransmit without RTX.
    repair_window: Option<RepairWindow<WhipDatagram>>,
    next_keyframe_request_at: Instant,
    /// Audio uses only its queue.
    assembler: PictureAssembler,
}

/// After each other call, drain `poll_output` up to its `Timeout`.
pub struct WhipReceiver {
    /// Whether a stream may end while the others continue, so that they prove nothing about it.
    pub is_browser: bool,
    is_libwebrtc: bool,
    rtc: Rtc,
    streams: Vec<WhipStream>,
    synchronizer: Synchronizer,
    events: VecDeque<SourceEvent>,
    next_remb_at: Instant,
    first_frames_due_at: Option<Instant>,
    /// The arrival of the first media packet that belongs to no stream.
    unknown_media_at: Option<Instant>,
    now: Instant,
    created_at: Instant,
    expires_at: Instant,
}

impl WhipReceiver {
    /// Returns the receiver and its SDP answer. `local_addresses` are its candidates, the
    /// preferred one first. `ice_secrets` must be unpredictable.
    pub fn accept_offer(
        now: Instant,
        offer_text: &str,
        local_addresses: &[SocketAddr],
        ice_secrets: (u64, u128),
    ) -> Result<(Self, String), WhipError> {
        let read_offer = || parse_offer(offer_text).map_err(WhipError::InvalidOffer);
        let offer = read_offer()?;
        let offered_streams = list_offered_streams(&offer);
        let codecs = select_formats(&offer).map_err(WhipError::InvalidOffer)?;
        let mut rtc = build_rtc(now, codecs, ice_secrets);
        for address in local_addresses {
            rtc.add_local_candidate(Candidate::host(*address, "udp").map_err(RtcError::from)?);
        }
        let answer = rtc.sdp_api().accept_offer(read_offer()?);
        let answer = answer.map_err(|error| WhipError::InvalidOffer(error.to_string()))?;
        let answer = restore_payload_types(&answer.to_sdp_string(), &offer, rtc.codec_config());
        let build_stream = |OfferedStream { mid, rid, layer_index, codec_names, answers_nacks }| {
            let media = rtc.media(mid)?;
            let codec = if media.kind() == MediaKind::Video { Codec::H264 } else { Codec::Opus };
            let description = StreamDescription {
                kind: codec.kind(),
                codec: if media.remote_pts().is_empty() { Err(codec_names) } else { Ok(codec) },
                layer_index,
                may_be_data: false,
            };
            Some(WhipStream {
                mid,
                rid,
                description,
                payload_types: media.remote_pts().to_vec(),
                ssrc: None,
                last_packet_at: None,
                has_frames: false,
                answers_nacks,
                repair_window: None,
                next_keyframe_request_at: now,
                assembler: PictureAssembler::default(),
            })
        };
        let receiver = Self {
            streams: offered_streams.into_iter().filter_map(build_stream).collect(),
            is_browser: is_browser(offer_text),
            is_libwebrtc: reports_capture_time(offer_text),
            rtc,
            synchronizer: Synchronizer::new(reports_capture_time(offer_text)),
            events: VecDeque::new(),
            next_remb_at: now,
            first_frames_due_at: None,
            unknown_media_at: None,
            now,
            created_at: now,
            expires_at: now + IDLE_TIMEOUT,
        };
        Ok((receiver, answer))
    }

    /// Returns the streams that the encoder offers to send, in the order of its media lines and
    /// of their simulcast layers.
    pub fn list_streams(&self) -> Vec<StreamDescription> {
        self.streams.iter().map(|stream| stream.description.clone()).collect()
    }

    /// Returns `answer` with a limit for each media line whose streams' total of `bitrates_bps` is
    /// below the greatest, because libwebrtc divides the total of `announce_bitrate_limit` equally.
    pub fn limit_stream_bitrates(&self, answer: &str, bitrates_bps: &[Option<u64>]) -> String {
        let mut limits_bps = HashMap::<Mid, u64>::new();
        for (stream, bitrate_bps) in self.streams.iter().zip(bitrates_bps) {
            if let Some(bitrate_bps) = bitrate_bps.filter(|_| self.is_libwebrtc) {
                *limits_bps.entry(stream.mid).or_default() += bitrate_bps;
            }
        }
        let max_bps = limits_bps.values().copied().max();
        limits_bps.retain(|_, limit_bps| Some(*limit_bps) < max_bps);
        insert_bitrate_limits(answer, &Vec::from_iter(limits_bps))
    }

    /// Returns whether `announce_bitrate_limit` is due, after a frame of the stream.
    pub fn poll_bitrate_request(&mut self, stream_index: usize) -> bool {
        let is_due = self.now >= self.next_remb_at
            && self.streams[stream_index].description.kind == TrackKind::Video;
        if is_due {
            self.next_remb_at = self.now + REMB_INTERVAL;
        }
        is_due
    }

    /// Caps an adaptive encoder through REMB. It would otherwise fill the local network.
    pub fn announce_bitrate_limit(&mut self, stream_index: usize, limit_bps: u64) {
        let WhipStream { mid, rid, .. } = self.streams[stream_index];
        if let Some(rtp_stream) = self.rtc.direct_api().stream_rx_by_mid(mid, rid) {
            rtp_stream.request_remb(limit_bps.into());
        }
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
            (self.now, self.expires_at) = (now, now + IDLE_TIMEOUT);
            let header = parse_rtp_header(datagram);
            if let Some(header) = header
                && let Some(stream) = self.record_packet(header.ssrc)
                && let Some(window) = &mut stream.repair_window
            {
                let contents = datagram.to_vec();
                window.push_packet(header.sequence, WhipDatagram { source, destination, contents });
                return Ok(());
            }
            self.rtc.handle_input(input)?;
            self.update_ssrcs();
            if let Some(header) = header
                && self.record_packet(header.ssrc).is_none()
                && self.map_unknown_ssrc(header)?
            {
                return self.handle_datagram(now, source, destination, datagram);
            }
        }
        Ok(())
    }

    /// Returns the stream whose media has `ssrc`.
    fn record_packet(&mut self, ssrc: u32) -> Option<&mut WhipStream> {
        let stream = self.streams.iter_mut().find(|stream| stream.ssrc == Some(ssrc))?;
        stream.last_packet_at = Some(self.now);
        Some(stream)
    }

    /// Follows the SSRC that str0m expects for each stream.
    fn update_ssrcs(&mut self) {
        for (stream_index, stream) in self.streams.iter_mut().enumerate() {
            let mut api = self.rtc.direct_api();
            let Some(rtp_stream) = api.stream_rx_by_mid(stream.mid, stream.rid) else { continue };
            let ssrc = *rtp_stream.ssrc();
            if stream.ssrc.replace(ssrc) != Some(ssrc) {
                // The sequence numbers and times of another SSRC have other origins.
                stream.repair_window = None;
                self.synchronizer.remove_stream(stream_index);
                if stream.has_frames {
                    stream.assembler.handle_loss(LossCause::MissingPackets);
                }
            }
            // str0m sends NACKs only to a stream with RTX. OBS has none, and resends the original packet.
            if stream.answers_nacks && stream.repair_window.is_none() && rtp_stream.rtx().is_none()
            {
                rtp_stream.suppress_nack(false);
                stream.repair_window = Some(RepairWindow::default());
            }
        }
    }

    /// str0m maps a new SSRC only by its MID. Maps it by its payload type (RFC 9143, section 9.2),
    /// and returns whether that was possible.
    fn map_unknown_ssrc(&mut self, header: RtpHeader) -> Result<bool, WhipError> {
        let RtpHeader { ssrc, payload_type, .. } = header;
        let has_type = |stream: &&WhipStream| stream.payload_types.contains(&payload_type.into());
        let candidates = Vec::from_iter(self.streams.iter().filter(has_type));
        // Bandwidth probes have padding, and may use the SSRC 0 or that of RTX.
        if header.has_padding || ssrc == 0 || candidates.is_empty() {
            return Ok(false);
        }
        let [stream @ WhipStream { rid: None, .. }] = candidates[..] else {
            self.report_unknown_media(IngestWarning::UnknownSsrc { ssrc, payload_type })?;
            return Ok(false);
        };
        if stream.last_packet_at.is_some_and(|time| self.now - time < SSRC_TIMEOUT) {
            return Ok(false);
        }
        let (mid, mut api) = (stream.mid, self.rtc.direct_api());
        let rtx = api.stream_rx_by_mid(mid, None).and_then(|rtp_stream| rtp_stream.rtx());
        let is_video = stream.description.kind == TrackKind::Video;
        // The old media would discard sequence numbers below those of its SSRC.
        api.remove_media(mid);
        api.declare_media(mid, if is_video { MediaKind::Video } else { MediaKind::Audio });
        api.expect_stream_rx(ssrc.into(), rtx, mid, None).suppress_nack(rtx.is_none());
        self.update_ssrcs();
        Ok(self.record_packet(ssrc).is_some())
    }

    /// A connection has streams that can carry `warning` only once one of them has a frame.
    fn report_unknown_media(&mut self, warning: IngestWarning) -> Result<(), WhipError> {
        let first_packet_at = *self.unknown_media_at.get_or_insert(self.now);
        if self.streams.iter().any(|stream| stream.has_frames) {
            self.events.push_back(SourceEvent::Warning(warning));
        } else if self.now - first_packet_at >= FIRST_FRAME_TIMEOUT {
            return Err(WhipError::UnknownMedia(warning));
        }
        Ok(())
    }

    /// Passes one packet from a repair window to str0m. Returns false if none is due.
    fn release_packet(&mut self) -> Result<bool, WhipError> {
        let mut windows = self.streams.iter_mut().flat_map(|stream| &mut stream.repair_window);
        let Some(packet) = windows.find_map(|window| window.poll_packet(self.now)) else {
            return Ok(false);
        };
        let WhipDatagram { source, destination, contents } = packet;
        let receive = Receive::new(Protocol::Udp, source, destination, &contents);
        self.rtc.handle_input(Input::Receive(self.now, receive.map_err(RtcError::from)?))?;
        Ok(true)
    }

    fn find_earliest_timeout(&self, rtc_timeout: Instant) -> Instant {
        let windows = self.streams.iter().flat_map(|stream| &stream.repair_window);
        let timeouts = windows.filter_map(RepairWindow::poll_timeout);
        let probe_timeouts = self.streams.iter().filter_map(|it| it.assembler.poll_timeout());
        timeouts.chain(probe_timeouts).fold(rtc_timeout.min(self.expires_at), Instant::min)
    }

    pub fn handle_timeout(&mut self, now: Instant) -> Result<(), WhipError> {
        if now >= self.expires_at {
            return Err(WhipError::IdleTimeout);
        }
        self.now = now;
        self.streams.iter_mut().for_each(|stream| stream.assembler.handle_timeout(now));
        Ok(self.rtc.handle_input(Input::Timeout(now))?)
    }

    /// Sends a picture loss indication, unless one was sent recently.
    pub fn request_keyframe(&mut self, now: Instant, stream_index: usize) {
        let stream = &mut self.streams[stream_index];
        if now >= stream.next_keyframe_request_at
            && let Some(rtp_stream) = self.rtc.direct_api().stream_rx_by_mid(stream.mid, stream.rid)
        {
            stream.next_keyframe_request_at = now + KEYFRAME_REQUEST_INTERVAL;
            rtp_stream.request_keyframe(KeyframeRequestKind::Pli);
        }
    }

    pub fn poll_output(&mut self) -> Result<WhipOutput, WhipError> {
        while self.rtc.is_alive() {
            self.queue_events();
            if let Some(event) = self.events.pop_front() {
                return Ok(WhipOutput::Event(event));
            }
            match self.rtc.poll_output() {
                Ok(Output::Timeout(at)) => {
                    if !self.release_packet()? {
                        return Ok(WhipOutput::Timeout(self.find_earliest_timeout(at)));
                    }
                }
                Ok(Output::Transmit(Transmit { source, destination, contents, .. })) => {
                    let datagram = WhipDatagram { source, destination, contents: contents.into() };
                    return Ok(if is_close_notification(&datagram.contents) {
                        WhipOutput::CloseNotification(datagram)
                    } else {
                        WhipOutput::Transmit(datagram)
                    });
                }
                Ok(Output::Event(Event::Closed)) => break,
                Ok(Output::Event(Event::MediaData(data))) => self.handle_media(data),
                Ok(Output::Event(_)) => {}
                Err(RtcError::Packet(mid, ..)) => self.report_data_loss(mid, None),
                Err(error) => return Err(error.into()),
            }
        }
        Ok(WhipOutput::Closed)
    }

    /// Without `rid`, the loss may be in any layer of `mid`.
    fn report_data_loss(&mut self, mid: Mid, rid: Option<Rid>) {
        let is_affected = |it: &WhipStream| it.mid == mid && (rid.is_none() || it.rid == rid);
        for stream in self.streams.iter_mut().filter(|it| is_affected(it) && it.has_frames) {
            stream.assembler.handle_loss(LossCause::MissingPackets);
        }
    }

    fn queue_events(&mut self) {
        for (stream_index, stream) in self.streams.iter_mut().enumerate() {
            self.events.extend(stream.assembler.frames.drain(..).map(|result| match result {
                Ok((time_us, payload)) => SourceEvent::Frame(SourceFrame {
                    stream_index,
                    presentation_time_us: time_us,
                    decode_time_us: time_us,
                    payload: payload.into(),
                }),
                Err(cause) => SourceEvent::DataLoss { stream_index, cause },
            }));
        }
    }

    fn handle_media(&mut self, data: MediaData) {
        let is_source =
            |it: &WhipStream| it.mid == data.mid && (it.rid.is_none() || it.rid == data.rid);
        let Some(stream_index) = self.streams.iter().position(is_source) else {
            return;
        };
        // An encoder replaces the previous one only once its media arrives.
        if !self.streams.iter().any(|stream| stream.has_frames) {
            self.events.push_back(SourceEvent::Streams(self.list_streams()));
            self.first_frames_due_at = Some(self.now + FIRST_FRAME_TIMEOUT);
        }
        if self.first_frames_due_at.take_if(|due_at| self.now >= *due_at).is_some()
            && let Some(stream_index) =
                self.streams.iter().position(|it| it.description.codec.is_ok() && !it.has_frames)
        {
            let warning = IngestWarning::StreamWithoutFrames { stream_index };
            self.events.push_back(SourceEvent::Warning(warning));
        }
        if !data.contiguous {
            self.report_data_loss(data.mid, self.streams[stream_index].rid);
        }
        self.streams[stream_index].has_frames = true;
        // Chromium probes its bandwidth with padding packets, which str0m emits as empty frames.
        if !data.data.is_empty() {
            self.emit_frame(stream_index, data);
        }
    }

    fn emit_frame(&mut self, stream_index: usize, data: MediaData) {
        let frame_time = RtpFrameTime {
            is_audio: self.streams[stream_index].description.kind == TrackKind::Audio,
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
        if let Some(duration_us) = self.synchronizer.take_assumed_pause_us(stream_index) {
            self.events.push_back(SourceEvent::AssumedPause { stream_index, duration_us });
        }
        let assembler = &mut self.streams[stream_index].assembler;
        if self.synchronizer.is_resuming(stream_index) {
            assembler.frames.push(Err(LossCause::LateResumption));
        } else if frame_time.is_audio {
            assembler.frames.push(Ok((time_us, data.data.to_vec())));
        } else {
            assembler.handle_part(self.now, frame_time.rtp_timestamp, time_us, &data.data);
        }
        if let Some(orientation) = data.ext_vals.video_orientation {
            // The previous picture, which this one may have completed, keeps its rotation.
            self.queue_events();
            // The values are those on the wire (3GPP TS 26.114, section 7.4.5).
            let quarter_turns = orientation as u8;
            self.events.push_back(SourceEvent::Rotation { stream_index, quarter_turns });
        }
    }
}

fn build_rtc(now: Instant, codecs: CodecConfig, (username, password): (u64, u128)) -> Rtc {
    let credentials =
        IceCreds { ufrag: format!("{username:016x}"), pass: format!("{password:032x}") };
    let mut config = Rtc::builder()
        .set_crypto_provider(Arc::new(create_crypto_provider()))
        .set_ice_lite(true)
        .set_local_ice_credentials(credentials)
        .set_reordering_timeout_audio(Some(AUDIO_REORDERING_TIMEOUT));
    *config.codec_config() = codecs;
    config.build(now)
}

#[cfg(test)]
mod tests;
