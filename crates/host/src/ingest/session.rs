//! Publishes the frames of one encoder connection, whatever its transport.

use std::time::Duration;

use trackmesh_host_core::PublishError;
use trackmesh_media::ingest::{
    BacklogDetector, IngestError, IngestPipeline, IngestWarning, SourceEvent, SourceFrame,
    StreamDescription, TrackFrame, TrackMapping, TrackTarget,
};
use trackmesh_protocol::api::Problem;
use trackmesh_protocol::frame::PublishMetadata;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::time::{MonotonicTime, SessionTimestamp};

use crate::handle::{HostError, HostHandle};
use crate::media_status::{ConnectionRecord, ConnectionRole, StreamStatus};
use crate::publisher::{
    CLOCK_POLL_INTERVAL, Publisher, RESERVATION_TIMEOUT, STILL_PICTURE_INTERVAL,
};

/// Headers, other tracks, relays and retransmissions may need the rest of the delivery deadline.
const LARGE_FRAME_TRANSFER_TIME: Duration = Duration::from_millis(200);
/// An encoder that restarts may connect before the host has read the end of its last connection.
const DISCONNECT_DETECTION_TIME: Duration = Duration::from_millis(100);

pub fn convert_ingest_error(error: IngestError) -> Problem {
    let (status, code) = match error {
        IngestError::UnsupportedVideoCodec(_) | IngestError::UnsupportedAudioCodec(_) => {
            (422, "unsupported_codec")
        }
        IngestError::InvalidMapping(_)
        | IngestError::UnnamedTrack { .. }
        | IngestError::NoTrack { .. } => (422, "invalid_mapping"),
        _ => (400, "invalid_media"),
    };
    Problem::new(status, code, error)
}

pub struct IngestSession {
    host: HostHandle,
    /// The transport without the encoder's address.
    protocol: String,
    mapping: TrackMapping,
    pipeline: IngestPipeline,
    /// By stream index; `None` if the stream has no track or a newer encoder has replaced it.
    publishers: Vec<Option<Publisher>>,
    /// By stream index.
    targets: Vec<Option<TrackTarget>>,
    has_event: bool,
    next_activity_at: MonotonicTime,
    /// Set while the first frames may have waited for the host.
    backlog: Option<BacklogDetector>,
    /// Whether the encoder may stop one stream and continue the others, as a browser does.
    pub may_stop_streams: bool,
    pub record: ConnectionRecord,
}

impl IngestSession {
    /// The session replaces earlier encoders only once its streams are known and valid.
    pub fn open(
        host: &HostHandle,
        transport: String,
        mapping: TrackMapping,
    ) -> Result<Self, Problem> {
        let protocol = transport.split(' ').next().unwrap_or_default().to_owned();
        let record = host.media.register_connection(ConnectionRole::Encoder, transport)?;
        let pipeline = match protocol.as_str() {
            "whip" => IngestPipeline::with_independent_streams(),
            "udp" => IngestPipeline::with_lossy_transport(),
            _ => IngestPipeline::default(),
        };
        Ok(Self {
            host: host.clone(),
            protocol,
            mapping,
            pipeline,
            publishers: Vec::new(),
            targets: Vec::new(),
            has_event: false,
            next_activity_at: host.clock.now(),
            backlog: None,
            may_stop_streams: false,
            record,
        })
    }

    /// An error ends the connection.
    pub async fn handle_event(&mut self, event: SourceEvent) -> Result<(), Problem> {
        if !std::mem::replace(&mut self.has_event, true)
            && self.host.call(|state, now| state.stalls.has_just_resumed(now)).await?
        {
            self.backlog = Some(BacklogDetector::new(self.host.clock.now()));
        }
        match event {
            SourceEvent::Streams(streams) => self.open_publishers(&streams).await?,
            SourceEvent::Progress { stream_index, decode_time_us } => {
                if let Ok(now) = self.read_clock().await {
                    self.pipeline.handle_progress(now, stream_index, decode_time_us);
                }
            }
            SourceEvent::Hold { stream_index, duration_us } => {
                self.pipeline.handle_hold(stream_index, duration_us);
            }
            SourceEvent::AssumedPause { stream_index, duration_us } => {
                self.pipeline.handle_assumed_pause(stream_index, duration_us);
            }
            SourceEvent::Continuity { stream_index, decode_time_us } => {
                self.pipeline.handle_continuity(stream_index, decode_time_us);
            }
            SourceEvent::Rotation { stream_index, quarter_turns } => {
                self.pipeline.handle_rotation(stream_index, quarter_turns);
            }
            SourceEvent::Warning(warning) => self.record.record_warning(warning),
            SourceEvent::DataLoss { stream_index, cause } => {
                self.pipeline.handle_data_loss(stream_index, cause);
                self.record_loss(stream_index);
                self.report_warning(stream_index);
            }
            SourceEvent::Frame(frame) => {
                let stream_index = frame.stream_index;
                if let Err(error) = self.publish_frame(frame).await.map_err(convert_ingest_error)? {
                    self.handle_publish_error(stream_index, error)?;
                }
                self.report_warning(stream_index);
                self.record_activity().await?;
            }
        }
        Ok(())
    }

    /// Any frame shows that the encoder is alive, also if its other streams stand still.
    async fn record_activity(&mut self) -> Result<(), HostError> {
        let now = self.host.clock.now();
        if self.publishers.len() > 1 && !self.may_stop_streams && now >= self.next_activity_at {
            self.next_activity_at = now + STILL_PICTURE_INTERVAL;
            for (index, publisher) in self.publishers.iter().enumerate() {
                if let Some(publisher) = publisher
                    && !self.pipeline.is_interrupted(index)
                {
                    publisher.record_activity().await?;
                }
            }
        }
        Ok(())
    }

    /// Takes an event that precedes the host's join. `handle_event` must get the streams again.
    pub fn discard_event(&mut self, event: &SourceEvent) {
        match event {
            SourceEvent::Streams(streams) => {
                self.pipeline.set_streams(streams, SessionTimestamp::default());
            }
            SourceEvent::Frame(frame) => {
                self.backlog = Some(BacklogDetector::new(self.host.clock.now()));
                self.pipeline.discard_frame(self.host.clock.now(), frame);
            }
            _ => {}
        }
    }

    /// Records why the connection ends, and tells the crew if the encoder's input is the cause.
    pub fn record_error(&self, problem: &Problem) {
        self.record.record_error(problem);
        let reason = match problem.code.as_str() {
            "unsupported_codec" | "invalid_mapping" | "invalid_media" | "track_in_use" => {
                &problem.detail
            }
            // The detail may quote an address, which the crew's viewers must not learn.
            "invalid_offer" => &problem.title,
            _ => return,
        };
        self.host.report_refused_input(reason.clone());
    }

    pub fn get_monotonic_time(&self) -> MonotonicTime {
        self.host.clock.now()
    }

    /// Sets whether the connection's status counts as open, while its transport continues.
    pub fn set_open(&self, is_open: bool) {
        self.record.set_open(&self.host.media, is_open);
    }

    pub fn needs_keyframe(&self, stream_index: usize) -> bool {
        self.targets[stream_index].is_some() && self.pipeline.needs_keyframe(stream_index)
    }

    /// Returns whether the encoder publishes a stream, or would if it sent frames.
    pub fn has_streams(&self) -> bool {
        self.publishers.iter().any(Option::is_some)
    }

    /// Returns whether newer encoders have taken over all tracks of this one.
    fn is_replaced(&self) -> bool {
        !self.publishers.is_empty() && !self.has_streams()
    }

    /// Returns the target of each stream.
    pub async fn assign_tracks(
        &mut self,
        streams: &[StreamDescription],
    ) -> Result<Vec<Option<TrackTarget>>, Problem> {
        let (host_id, manifest) = self.host.get_membership().await?;
        let tracks: Vec<_> =
            manifest.tracks.values().filter(|track| track.publisher == host_id).collect();
        self.mapping.assign_tracks(streams, &tracks).map_err(convert_ingest_error)
    }

    /// Returns the total bitrate that the manifest now declares for the video streams, if any.
    pub async fn find_video_bitrate_bps(&self) -> Option<u64> {
        let bitrates_bps = self.list_video_bitrates_bps(&self.targets).await;
        bitrates_bps.into_iter().flatten().reduce(u64::saturating_add)
    }

    /// Returns the bitrate that the manifest now declares for each of `targets` that is video.
    pub async fn list_video_bitrates_bps(
        &self,
        targets: &[Option<TrackTarget>],
    ) -> Vec<Option<u64>> {
        let Ok((host_id, manifest)) = self.host.get_membership().await else { return Vec::new() };
        let find_bitrate_bps = |target: &Option<TrackTarget>| {
            (manifest.tracks.values())
                .filter(|track| track.publisher == host_id && track.kind == TrackKind::Video)
                .find_map(|track| target.as_ref()?.find_bitrate_bps(track))
        };
        targets.iter().map(find_bitrate_bps).collect()
    }

    /// Fails if another encoder has reserved one of `targets`.
    async fn check_reservations(&self, targets: &[Option<TrackTarget>]) -> Result<(), Problem> {
        let own_streams = self.record.list_streams();
        for target in targets.iter().flatten() {
            let name = Some(target.to_string());
            let (stream, protocol) = (target.clone(), self.protocol.clone());
            let is_reserved = self
                .host
                .call(move |state, now| state.publishers.is_reserved(now, stream, &protocol));
            if own_streams.iter().all(|stream| stream.track != name) && is_reserved.await? {
                let detail = format!(
                    "two encoders send track={target}; stop one of them. The encoder that took \
                     the track over keeps it while it sends, as does any source against an \
                     encoder without a token"
                );
                return Err(Problem::new(409, "track_in_use", detail));
            }
        }
        Ok(())
    }

    /// Like `check_reservations`, but outlasts the reservation of an encoder that has just crashed.
    pub async fn wait_for_tracks(&self, targets: &[Option<TrackTarget>]) -> Result<(), Problem> {
        let mut result = self.check_reservations(targets).await;
        let mut may_expire = true;
        while result.is_err() && may_expire {
            let started_at = self.host.clock.now();
            tokio::time::sleep(RESERVATION_TIMEOUT + DISCONNECT_DETECTION_TIME).await;
            result = self.check_reservations(targets).await;
            // A pause of the host since `started_at` has renewed each reservation.
            may_expire =
                self.host.call(move |state, _| state.stalls.has_just_resumed(started_at)).await?;
        }
        result
    }

    /// A target keeps its publisher, or stays replaced. With the same codec it also keeps its status.
    async fn open_publishers(&mut self, streams: &[StreamDescription]) -> Result<(), Problem> {
        let targets = self.assign_tracks(streams).await?;
        if self.protocol == "tcp" && self.check_reservations(&targets).await.is_err() {
            tokio::time::sleep(DISCONNECT_DETECTION_TIME).await;
        }
        self.check_reservations(&targets).await?;
        self.targets.clone_from(&targets);
        let mut statuses = Vec::new();
        let publishers = std::mem::take(&mut self.publishers);
        let mut previous = Vec::from_iter(self.record.list_streams().into_iter().zip(publishers));
        for (StreamDescription { kind, codec, .. }, target) in streams.iter().zip(targets) {
            let codec = Some(codec.as_ref().map_or_else(String::clone, ToString::to_string));
            let name = target.as_ref().map(ToString::to_string);
            let continued =
                previous.extract_if(.., |(old, _)| name.is_some() && old.track == name).next();
            let mut status = StreamStatus::new(*kind, codec, name);
            let mut publisher = None;
            match (continued, target) {
                (Some(old), _) if old.0.codec == status.codec => (status, publisher) = old,
                (Some((old_status, old_publisher)), _) => {
                    status.newest_timestamp_us = old_status.newest_timestamp_us;
                    publisher = old_publisher;
                }
                (None, Some(TrackTarget { track, rendition })) => {
                    let protocol = self.protocol.clone();
                    publisher = Some(
                        Publisher::open_with_protocol(&self.host, track, rendition, protocol)
                            .await?,
                    );
                }
                (None, None) => {
                    status.record_warning("the stream maps to no track and is not published")
                }
            }
            self.publishers.push(publisher);
            statuses.push(status);
        }
        self.pipeline.set_streams(streams, self.find_newest_timestamp(&statuses));
        self.record.set_streams(statuses);
        Ok(())
    }

    /// Waits while the host verifies its clock after a pause, which takes at most 1 s. The media stage
    /// needs every frame, also one that is then too late to send.
    async fn read_clock(&mut self) -> Result<SessionTimestamp, HostError> {
        loop {
            let reading =
                self.host.call(|state, time| match state.core.get_session_timestamp(time) {
                    None if state.core.get_status(time).name.is_none() => Err(HostError::NotJoined),
                    now => Ok(now.map(|now| (time, now))),
                });
            if let Some((time, now)) = reading.await?? {
                self.pipeline.handle_clock_reading(time, now);
                return Ok(now);
            }
            tokio::time::sleep(CLOCK_POLL_INTERVAL).await;
        }
    }

    /// Makes the stream's next frame carry `gap`.
    fn record_loss(&mut self, stream_index: usize) {
        self.publishers[stream_index].iter_mut().for_each(Publisher::record_loss);
    }

    /// Returns the greatest timestamp that recent encoders published to the tracks of `streams`.
    fn find_newest_timestamp(&self, streams: &[StreamStatus]) -> SessionTimestamp {
        let connections = self.host.media.list_connections();
        let earlier_streams = connections.iter().flat_map(|connection| &connection.streams);
        earlier_streams
            .filter(|earlier| streams.iter().any(|stream| stream.track == earlier.track))
            .filter_map(|earlier| earlier.newest_timestamp_us)
            .max()
            .unwrap_or_default()
    }

    /// Gives a replaced stream its track again if that is vacant, at a keyframe that follows the
    /// frames of the other encoder.
    async fn resume_stream(
        &mut self,
        now: SessionTimestamp,
        stream_index: usize,
        frame: &TrackFrame,
    ) -> Result<(), HostError> {
        let Some(target) = self.targets[stream_index].clone() else { return Ok(()) };
        let TrackTarget { track, rendition } = target.clone();
        if !self.host.call(|state, time| state.publishers.is_vacant(time, target)).await? {
            return Ok(());
        }
        let status = &self.record.list_streams()[stream_index..=stream_index];
        if !(frame.keyframe || frame.is_recovery_point)
            || frame.timestamp <= self.find_newest_timestamp(status)
        {
            self.pipeline.handle_keyframe_request(now, stream_index);
            return Ok(());
        }
        let publisher =
            Publisher::open_with_protocol(&self.host, track, rendition, self.protocol.clone());
        self.publishers[stream_index] = Some(publisher.await?);
        self.set_open(true);
        Ok(())
    }

    /// Returns whether `frame` has waited for the host before any frame could show its age.
    fn detect_backlog(&mut self, frame: &SourceFrame) -> bool {
        let now = self.host.clock.now();
        self.backlog.take_if(|backlog| !backlog.record_frame(now, frame));
        self.backlog.is_some()
    }

    /// The outer error concerns the connection, the inner one this frame.
    async fn publish_frame(
        &mut self,
        frame: SourceFrame,
    ) -> Result<Result<(), HostError>, IngestError> {
        let stream_index = frame.stream_index;
        let Some(name) = self.targets[stream_index].as_ref().map(ToString::to_string) else {
            return Ok(Ok(()));
        };
        if self.detect_backlog(&frame) {
            self.record_loss(stream_index);
            self.pipeline.discard_frame(self.host.clock.now(), &frame);
            self.record.update_stream(stream_index, |stream| stream.withheld_frames += 1);
            return Ok(Ok(()));
        }
        let now = match self.read_clock().await {
            Ok(now) => now,
            Err(error) => {
                self.pipeline.discard_frame(self.host.clock.now(), &frame);
                return Ok(Err(error));
            }
        };
        if self.publishers[stream_index].as_mut().is_some_and(Publisher::take_keyframe_request) {
            self.pipeline.handle_keyframe_request(now, stream_index);
        }
        for index in self.record.take_confirmations() {
            // The statement is about the encoder that is on air.
            if self.publishers[index].as_ref().is_some_and(Publisher::is_current) {
                self.pipeline.confirm_input(index);
            }
        }
        self.pipeline.set_earlier_timeline(stream_index, self.host.timelines.find_timeline(&name));
        let frame = self.pipeline.handle_frame(now, frame)?;
        if self.publishers[stream_index].is_some()
            && let Some(timeline) = self.pipeline.find_verified_timeline(stream_index)
        {
            self.host.timelines.record_timeline(&name, timeline);
        }
        if let (None, Some(frame)) = (&self.publishers[stream_index], &frame)
            && let Err(error) = self.resume_stream(now, stream_index, frame).await
        {
            return Ok(Err(error));
        }
        if frame.is_none() || self.publishers[stream_index].is_none() {
            self.record.update_stream(stream_index, |stream| stream.withheld_frames += 1);
        }
        let Some(publisher) = &mut self.publishers[stream_index] else { return Ok(Ok(())) };
        let Some(frame) = frame else {
            publisher.record_loss();
            return Ok(publisher.record_withheld_frame().await);
        };
        publisher.set_ingest_annotations(&frame);
        let TrackFrame { timestamp, keyframe, payload, is_verified, .. } = frame;
        // An encoder that replaces this one while the frame is queued must start after it.
        self.record.update_stream(stream_index, |stream| {
            stream.record_timestamp(timestamp);
            stream.is_verified = is_verified;
        });
        let metadata = PublishMetadata { keyframe, timestamp_us: Some(timestamp) };
        let payload_bytes = payload.len();
        let result = publisher.publish_frame(metadata, payload).await;
        Ok(result.map(|receipt| {
            self.pipeline.handle_silence(stream_index, receipt.is_silent);
            self.record.update_stream(stream_index, |stream| {
                stream.passed_frames += 1;
                if let Some(warning) = &receipt.warning {
                    stream.record_warning(warning);
                } else if receipt.transfer_time > LARGE_FRAME_TRANSFER_TIME {
                    let transfer_ms = receipt.transfer_time.as_millis();
                    stream.record_warning(IngestWarning::LargeFrame { payload_bytes, transfer_ms });
                } else if receipt.is_excess {
                    stream.record_warning(IngestWarning::OverBitrate);
                }
            })
        }))
    }

    fn handle_publish_error(
        &mut self,
        stream_index: usize,
        error: HostError,
    ) -> Result<(), HostError> {
        // `Publisher` accounts for a refused frame, which the media stage may still have decoded.
        if !matches!(error, HostError::Publish(_)) {
            self.record_loss(stream_index);
        }
        self.record.update_stream(stream_index, |stream| {
            stream.withheld_frames += 1;
            match &error {
                HostError::Publish(PublishError::UnknownTrack { .. }) => {
                    stream.record_warning(format_args!(
                        "{error}; add it again, or name another track with video= or audio="
                    ))
                }
                _ => stream.record_warning(&error),
            }
        });
        if matches!(error, HostError::PublisherReplaced { .. }) {
            self.publishers[stream_index] = None;
        }
        // These encoders would not notice a closed connection, so their streams wait for the tracks.
        if self.is_replaced() && matches!(self.protocol.as_str(), "udp" | "pipe") {
            self.record.record_error(&error.into());
            self.set_open(false);
            return Ok(());
        }
        if error == HostError::Stopped || self.is_replaced() { Err(error) } else { Ok(()) }
    }

    fn report_warning(&mut self, stream_index: usize) {
        if let Some(warning) = self.pipeline.take_warning() {
            self.record.update_stream(stream_index, |stream| stream.record_warning(warning));
        }
    }
}
