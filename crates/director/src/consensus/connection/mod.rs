//! Persistent, mutually authenticated connections between replicas.
//!
//! A connection starts as an HTTP upgrade over TLS with a pinned key. After the handshake it
//! carries length-prefixed MessagePack frames, with any number of requests in flight.

mod handshake;
mod inbound;
mod outbound;
mod resolver;

use std::pin::pin;

use anyhow::ensure;
use bytes::Bytes;
use futures_util::{Stream, StreamExt, TryStreamExt};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{
    AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader, BufWriter, ReadHalf, WriteHalf,
};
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
fn split_stream<T: AsyncRead + AsyncWrite>(
    stream: T,
) -> (BufReader<ReadHalf<T>>, BufWriter<WriteHalf<T>>) {
    let (reader, writer) = tokio::io::split(stream);
    (BufReader::new(reader), BufWriter::new(writer))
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
                writer.write_all(&chunk).await?;
            }
        }
        writer.flush().await?;
    }
    Ok(())
}
