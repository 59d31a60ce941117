//! Persistent, mutually authenticated connections between replicas.
//!
//! A connection starts as an HTTP upgrade over TLS with a pinned key. After the handshake it
//! carries length-prefixed MessagePack frames, with any number of requests in flight.

mod handshake;
mod inbound;
mod outbound;

use bytes::Bytes;
use futures_util::{Stream, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncRead, AsyncWrite, ReadHalf, WriteHalf};
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};
use trackmesh_protocol::codec::encode_stored;

pub(crate) use handshake::GroupKey;
pub(crate) use inbound::create_replica_router;
pub(crate) use outbound::ConnectionPool;

use super::rpc::{Reply, Request};

const REPLICA_PATH: &str = "/v1/replica";
/// The value of the `Upgrade` header, which carries the version of the wire format.
const UPGRADE_PROTOCOL: &str = "trackmesh-replica/1";
/// A snapshot travels in one frame.
const MAX_FRAME_BYTES: usize = 2 << 30;
/// Limit on the queued frames of a connection, and on its requests in flight.
const QUEUE_CAPACITY: usize = 32_768;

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

type FrameReader<T> = FramedRead<ReadHalf<T>, LengthDelimitedCodec>;
type FrameWriter<T> = FramedWrite<WriteHalf<T>, LengthDelimitedCodec>;

fn split_stream<T: AsyncRead + AsyncWrite>(stream: T) -> (FrameReader<T>, FrameWriter<T>) {
    let (reader, writer) = tokio::io::split(stream);
    let codec = LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_BYTES).new_codec();
    (FramedRead::new(reader, codec.clone()), FramedWrite::new(writer, codec))
}

/// Writes `frames` until the stream ends, with one flush per burst.
async fn write_frames<T: AsyncWrite>(
    writer: FrameWriter<T>,
    frames: impl Stream<Item: Serialize>,
) -> anyhow::Result<()> {
    Ok(frames.map(|frame| Ok(Bytes::from(encode_stored(&frame)))).forward(writer).await?)
}
