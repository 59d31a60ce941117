//! Persistent, mutually authenticated connections between replicas.
//!
//! A connection starts as an HTTP upgrade over TLS with a pinned key. After the handshake it
//! carries a Zstandard stream of length-prefixed MessagePack frames in each direction, with any
//! number of requests in flight. See `journal/replica-traffic.md`.

mod handshake;
mod inbound;
mod outbound;
mod resolver;

use std::pin::pin;

use anyhow::ensure;
use async_compression::Level;
use async_compression::tokio::bufread::ZstdDecoder;
use async_compression::tokio::write::ZstdEncoder;
use async_compression::zstd::CParameter;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};
use tokio::task::coop::consume_budget;
use trackmesh_protocol::codec::{decode, encode_stored};

pub(crate) use handshake::GroupKey;
pub(crate) use inbound::create_replica_router;
pub(crate) use outbound::ConnectionPool;

use super::byte_stream::ByteStream;
use super::rpc::{Reply, Request, compute_transfer_time};

const REPLICA_PATH: &str = "/v1/replica";
/// The value of the `Upgrade` header, which carries the version of the wire format.
const UPGRADE_PROTOCOL: &str = "trackmesh-replica/5";
/// `GroupFile::restored_at_us` of a group that has formed. The pinned TLS key authenticates it, also
/// to the replicas of an earlier group, which have another group key.
const RESTORE_TIME_HEADER: &str = "trackmesh-restored-at-us";
/// Names the release of the responder, from release 0.3.0 on.
const RELEASE_HEADER: &str = "trackmesh-release";
/// A snapshot travels in one frame.
const MAX_FRAME_BYTES: usize = 2 << 30;
/// Limit on the queued frames of a connection, and on its requests in flight.
const QUEUE_CAPACITY: usize = 32_768;
const MAX_FRAMES_PER_FLUSH: usize = 64;
/// One TLS record.
const PROGRESS_BYTES: usize = 16 << 10;
/// The compression window of 1 MiB still holds each host's previous report at 4,000 hosts.
const WINDOW_LOG: u32 = 20;

#[derive(Serialize, Deserialize)]
struct RequestFrame {
    /// `None` for a notification.
    request_id: Option<u64>,
    request: Request,
}

#[derive(Serialize, Deserialize)]
struct ReplyFrame {
    request_id: u64,
    reply: Reply,
}

/// The buffers have a fixed size. Those of a codec would keep the size of the largest snapshot.
fn split_stream(
    stream: impl AsyncRead + AsyncWrite,
) -> (impl AsyncRead + Unpin, impl AsyncWrite + Unpin) {
    let (reader, writer) = tokio::io::split(stream);
    let parameters = [CParameter::window_log(WINDOW_LOG)];
    let encoder = ZstdEncoder::with_quality_and_params(writer, Level::Default, &parameters);
    (ZstdDecoder::new(BufReader::new(reader)), encoder)
}

fn check_frame_length(length: usize) -> anyhow::Result<()> {
    ensure!(length <= MAX_FRAME_BYTES, "frame length={length} exceeds {MAX_FRAME_BYTES} bytes");
    Ok(())
}

fn encode_frame(frame: &impl Serialize) -> ByteStream {
    Bytes::from(encode_stored(frame)).into()
}

/// Not safe to cancel. For a frame that is slow to send, `on_progress` gets `true` before each read,
/// and `false` at the end.
async fn read_frame<T: DeserializeOwned>(
    reader: &mut (impl AsyncRead + Unpin),
    on_progress: impl Fn(bool),
) -> anyhow::Result<T> {
    let length = reader.read_u32().await? as usize;
    check_frame_length(length)?;
    let mut frame = vec![0; length];
    if compute_transfer_time(length).is_zero() {
        reader.read_exact(&mut frame).await?;
    } else {
        let read_parts = async {
            for part in frame.chunks_mut(PROGRESS_BYTES) {
                on_progress(true);
                reader.read_exact(part).await?;
                consume_budget().await;
            }
            anyhow::Ok(())
        };
        let result = read_parts.await;
        on_progress(false);
        result?;
    }
    Ok(decode(&frame)?)
}

/// Writes `frames` until the stream ends, with one flush per burst.
async fn write_frames(
    mut writer: impl AsyncWrite + Unpin,
    frames: impl Stream<Item = ByteStream>,
) -> anyhow::Result<()> {
    let mut bursts = pin!(frames.ready_chunks(MAX_FRAMES_PER_FLUSH));
    while let Some(burst) = bursts.next().await {
        for ByteStream { length, mut chunks } in burst {
            check_frame_length(length)?;
            writer.write_u32(length as u32).await?;
            while let Some(chunk) = chunks.try_next().await? {
                // Compression may never fill the socket, and must not delay the heartbeats.
                for part in chunk.chunks(PROGRESS_BYTES) {
                    writer.write_all(part).await?;
                    consume_budget().await;
                }
            }
        }
        writer.flush().await?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures_util::stream;
    use tokio::io::duplex;
    use tokio::sync::mpsc;

    use super::*;

    /// A frame must arrive without a successor that pushes it out of a buffer.
    #[tokio::test(start_paused = true)]
    async fn each_frame_of_any_size_arrives_before_the_next_is_sent() {
        let (near_end, far_end) = duplex(1000);
        let ((_, writer), (mut reader, _)) = (split_stream(near_end), split_stream(far_end));
        let (sender, mut queue) = mpsc::unbounded_channel();
        tokio::spawn(write_frames(writer, stream::poll_fn(move |cx| queue.poll_recv(cx))));
        for length in [0, 1, 999, 8192, 131_072, 131_073, 3 << 20] {
            let random_body: Bytes = rand::random_iter().take(length).collect();
            for body in [random_body, vec![0; length].into()] {
                sender.send(encode_frame(&body)).ok();
                let read = read_frame::<Bytes>(&mut reader, |_| ());
                let frame = tokio::time::timeout(std::time::Duration::from_secs(1), read).await;
                assert!(frame.unwrap().unwrap() == body, "length={length}");
            }
        }
    }

    #[tokio::test]
    async fn a_repeated_report_takes_few_bytes_after_those_of_1300_other_hosts() {
        let reports: Vec<Bytes> =
            (0..1300).map(|_| rand::random_iter().take(240).collect()).collect();
        let count_bytes = async |round_count| {
            let (near_end, mut far_end) = duplex(4 << 20);
            let frames = reports.iter().cycle().take(round_count * reports.len()).map(encode_frame);
            write_frames(split_stream(near_end).1, stream::iter(frames)).await.unwrap();
            far_end.read_to_end(&mut Vec::new()).await.unwrap()
        };
        let repetition_bytes = count_bytes(2).await - count_bytes(1).await;
        assert!(repetition_bytes < 24 * reports.len(), "repetition_bytes={repetition_bytes}");
    }
}
