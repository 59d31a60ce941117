//! The WebSocket through which an encoder publishes one track.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::State;
use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade, close_code};
use axum::response::Response;
use bytes::Bytes;
use futures_util::stream::{SplitSink, SplitStream};
use futures_util::{SinkExt, StreamExt};
use serde::Deserialize;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use trackmesh_host_core::PublishReceipt;
use trackmesh_media::ingest::TrackTarget;
use trackmesh_protocol::api::{Problem, PublisherMessage};
use trackmesh_protocol::frame::{MessageMetadata, PublishMetadata, decode_frame_message};
use trackmesh_protocol::http::{ApiPath, ApiQuery};
use trackmesh_protocol::limits::{MAX_FRAME_BYTES, MAX_FRAME_METADATA_BYTES};
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_protocol::validation::validate_name;
use trackmesh_support::WarningThrottle;
use utoipa::{IntoParams, ToSchema};

use super::page::SocketGuard;
use super::{INVALID_TIMESTAMP_CODE, PageStore};
use crate::handle::{HostError, HostHandle};
use crate::publisher::Publisher;

const MAX_MESSAGE_BYTES: usize = size_of::<u32>() + MAX_FRAME_METADATA_BYTES + MAX_FRAME_BYTES;
const READ_BUFFER_BYTES: usize = 16 << 10;
/// Further messages to an encoder that does not read are dropped, so it can still publish.
const REPLY_QUEUE_LENGTH: usize = 64;
/// Some WebSocket libraries stop reading, pongs included, after 16 messages that their application
/// has not taken, and then close the connection on a keep-alive timeout.
const MAX_UNREQUESTED_ERRORS: usize = 8;
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// A page sends at least one frame a second, so this much silence means that its path has failed.
const PAGE_IDLE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum PayloadFormat {
    /// The payloads hold no picture, so they pass a `mask` or `crop` unchanged.
    Opaque,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PublishQuery {
    /// The name of a lower rendition; the full-quality encoding if absent.
    rendition: Option<String>,
    /// Without it, video that is not H.264 is withheld from an edit until the next keyframe after it.
    #[param(inline)]
    format: Option<PayloadFormat>,
    /// Whether the encoder reads the connection. If true, it gets keyframe requests and all errors;
    /// otherwise only the first 8 errors.
    #[serde(default)]
    feedback: bool,
    /// Whether the host answers each frame with a `receipt`, from which a remote encoder can tell
    /// its backlog.
    #[serde(default)]
    receipts: bool,
    /// Whether the host may omit the Opus or AAC frames that hold only silence or background noise.
    #[serde(default)]
    omit_silence: bool,
    /// The ID of the host's page that publishes; see `/v1/page`. Its connection is refused if it has
    /// lost the track, and closed after 3 s without a message.
    page: Option<String>,
}

/// The metadata of a frame message.
#[derive(Default, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
struct FrameHeader {
    keyframe: bool,
    /// Capture time; the current session time if absent.
    timestamp_us: Option<SessionTimestamp>,
    /// By how much the capture may precede `timestamp_us`.
    timestamp_error_us: u64,
}

impl MessageMetadata for FrameHeader {
    const MAX_BYTES: usize = PublishMetadata::MAX_BYTES;
}

/// The messages that an encoder has requested, and how long it may send none.
#[derive(Clone, Copy)]
struct ReplyOptions {
    feedback: bool,
    receipts: bool,
    idle_timeout: Option<Duration>,
}

/// WebSocket: publishes one binary message per frame, in place of any earlier connection.
///
/// A message is a 4-byte big-endian metadata length, the JSON metadata, then the payload. The
/// host sends keyframe requests and errors back as JSON text messages.
#[utoipa::path(
    get,
    path = "/v1/publish/{track}",
    params(("track" = String, Path, description = "Without the host prefix"), PublishQuery),
    responses(
        (status = 101, content(
            (FrameHeader = "application/octet-stream"),
            (PublisherMessage = "application/json"),
        )),
        (status = "default", body = Problem),
    ),
)]
pub async fn publish_track(
    State(host): State<HostHandle>,
    Extension(page_store): Extension<Arc<PageStore>>,
    ApiPath(track): ApiPath<String>,
    ApiQuery(query): ApiQuery<PublishQuery>,
    upgrade: WebSocketUpgrade,
) -> Result<Response, Problem> {
    let PublishQuery { rendition, format, feedback, receipts, omit_silence, page } = query;
    validate_name("track", &track)
        .and_then(|()| rendition.iter().try_for_each(|name| validate_name("rendition", name)))
        .map_err(|error| Problem::new(400, "invalid_name", error))?;
    let mut page_guard = None;
    if let Some(page) = &page {
        let target = TrackTarget { track: track.clone(), rendition: rendition.clone() };
        let is_vacant = host.call(|state, now| state.publishers.is_vacant(now, target)).await?;
        page_guard = page_store.admit_socket(&track, page, is_vacant);
        if page_guard.is_none() {
            // A browser does not expose the cause of a failed handshake.
            let problem = Problem::from(HostError::PublisherReplaced { track });
            return Ok(upgrade.on_upgrade(move |socket| refuse_publisher(socket, problem)));
        }
    }
    let mut publisher = Publisher::open(&host, track, rendition).await?;
    if page.is_some() {
        publisher.declare_repeated_pictures();
    }
    if let Some(PayloadFormat::Opaque) = format {
        publisher.declare_opaque_payloads();
    }
    if omit_silence {
        publisher.enable_silence_gate();
    }
    let backlog = publisher.register_socket().await?;
    let on_empty_socket = async move { backlog.record_empty_socket(host.clock).await };
    let options =
        ReplyOptions { feedback, receipts, idle_timeout: page.map(|_| PAGE_IDLE_TIMEOUT) };
    Ok(upgrade
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_frame_size(MAX_MESSAGE_BYTES)
        .max_message_size(MAX_MESSAGE_BYTES)
        .on_upgrade(move |socket| {
            serve_publisher(socket, publisher, page_guard, on_empty_socket, options)
        }))
}

async fn refuse_publisher(mut socket: WebSocket, problem: Problem) {
    if socket.send(encode_reply(&problem.into())).await.is_ok() {
        sleep(CLOSE_TIMEOUT).await;
    }
}

async fn serve_publisher(
    socket: WebSocket,
    publisher: Publisher,
    page_guard: Option<Arc<SocketGuard>>,
    on_empty_socket: impl Future<Output = Infallible>,
    options: ReplyOptions,
) {
    let (sink, stream) = socket.split();
    let (replies, reply_queue) = mpsc::channel(REPLY_QUEUE_LENGTH);
    let receive_and_close = async {
        let result = receive_frames(stream, publisher, on_empty_socket, options, &replies).await;
        drop(page_guard);
        if let Err(problem) = result {
            let close =
                CloseFrame { code: close_code::POLICY, reason: problem.code.as_str().into() };
            queue_message(&replies, encode_reply(&problem.into()));
            queue_message(&replies, Message::Close(Some(close)));
            sleep(CLOSE_TIMEOUT).await;
        }
    };
    tokio::select! {
        () = receive_and_close => {}
        () = send_replies(sink, reply_queue) => {}
    }
}

/// Returns `Ok` if the encoder closed the connection.
async fn receive_frames(
    mut stream: SplitStream<WebSocket>,
    mut publisher: Publisher,
    on_empty_socket: impl Future<Output = Infallible>,
    ReplyOptions { feedback, receipts, idle_timeout }: ReplyOptions,
    replies: &mpsc::Sender<Message>,
) -> Result<(), Problem> {
    let mut on_empty_socket = pin!(on_empty_socket);
    let mut throttle = WarningThrottle::default();
    let (mut previous_problem, mut reported_warning) = (None, None);
    let mut error_count = 0;
    let mut received_at = Instant::now();
    loop {
        let message = tokio::select! {
            biased;
            request = publisher.wait_for_keyframe_request() => {
                request?;
                if feedback {
                    queue_message(replies, encode_reply(&PublisherMessage::KeyframeRequest));
                }
                continue;
            }
            message = stream.next() => message,
            never = &mut on_empty_socket => match never {},
            () = sleep_until(received_at + idle_timeout.unwrap_or_default()), if idle_timeout.is_some() => {
                let detail = format!("the page sent nothing for {:?}", received_at.elapsed());
                return Err(Problem::new(408, "idle_timeout", detail));
            }
        };
        let result = match message {
            Some(Ok(Message::Binary(bytes))) => {
                publish_message(&mut publisher, &bytes, receipts.then_some(replies)).await.map(
                    |receipt| {
                        if let Some(warning) = receipt.warning
                            && reported_warning.replace(warning.clone()).as_ref() != Some(&warning)
                            && throttle.admit_warning()
                        {
                            tracing::warn!(reason = %warning, "media stream degraded");
                        }
                    },
                )
            }
            Some(Ok(Message::Text(_))) => Err(Problem::new(
                400,
                "invalid_frame",
                "a frame must be a binary message, not text",
            )),
            Some(Ok(_)) => continue,
            Some(Err(error)) => return Err(Problem::new(400, "invalid_message", error)),
            None => return Ok(()),
        };
        received_at = Instant::now();
        let previous = std::mem::replace(&mut previous_problem, result.clone().err());
        if let Err(problem) = result
            && !previous.is_some_and(|previous| has_same_cause(&previous, &problem))
        {
            if throttle.admit_warning() {
                tracing::warn!(reason = problem.detail, "frame not published");
            }
            error_count += 1;
            if feedback || error_count <= MAX_UNREQUESTED_ERRORS {
                queue_message(replies, encode_reply(&problem.into()));
            }
        }
    }
}

/// Consecutive frames that fail for one cause get one reply.
fn has_same_cause(previous: &Problem, problem: &Problem) -> bool {
    let has_varying_detail = [INVALID_TIMESTAMP_CODE, "frame_too_large"].contains(&&*problem.code);
    // A malformed message has several causes, and the detail of each quotes sizes or offsets.
    let strip_digits =
        |problem: &Problem| problem.detail.replace(|it: char| it.is_ascii_digit(), "");
    let is_same_defect =
        problem.code == "invalid_frame" && strip_digits(previous) == strip_digits(problem);
    previous == problem || previous.code == problem.code && (has_varying_detail || is_same_defect)
}

async fn publish_message(
    publisher: &mut Publisher,
    message: &Bytes,
    receipts: Option<&mpsc::Sender<Message>>,
) -> Result<PublishReceipt, Problem> {
    let (FrameHeader { keyframe, timestamp_us, timestamp_error_us }, payload) =
        decode_frame_message(message)
            .inspect_err(|_| publisher.record_loss())
            .map_err(|error| Problem::new(400, "invalid_frame", error))?;
    publisher.set_timestamp_error(Duration::from_micros(timestamp_error_us));
    let result = publisher.publish_frame(PublishMetadata { keyframe, timestamp_us }, payload).await;
    if let Some(receipts) = receipts {
        let receipt = PublisherMessage::Receipt { timestamp_us, is_published: result.is_ok() };
        queue_message(receipts, encode_reply(&receipt));
    }
    Ok(result?)
}

pub(super) fn encode_reply(reply: &PublisherMessage) -> Message {
    Message::text(serde_json::to_string(reply).expect("replies serialize to JSON"))
}

fn queue_message(replies: &mpsc::Sender<Message>, message: Message) {
    if replies.try_send(message).is_err() {
        tracing::debug!("reply dropped because the encoder does not read");
    }
}

async fn send_replies(mut sink: SplitSink<WebSocket, Message>, mut queue: mpsc::Receiver<Message>) {
    while let Some(message) = queue.recv().await {
        if let Err(error) = sink.send(message).await {
            tracing::debug!(%error, "cannot reply to the encoder");
        }
    }
}
