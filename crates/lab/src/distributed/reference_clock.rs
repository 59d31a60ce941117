//! The reference clock of a run on several machines.
//!
//! A request is [`MAGIC`], the client's time and 8 unused bytes. The reply has the reference time
//! in those 8 bytes, so it is never larger than the request.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::Context;
use tokio::net::UdpSocket;

use crate::playback::ClockSample;
use crate::recorder::HarnessClock;

/// Ends with the format version.
const MAGIC: [u8; 8] = *b"tmclock1";
const EXCHANGE_COUNT: usize = 8;
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

type Message = [[u8; 8]; 3];

/// Answers requests with a monotonic clock that starts at this machine's Unix time.
pub async fn serve_reference_clock(socket: UdpSocket) -> std::io::Result<()> {
    let clock = HarnessClock::start();
    let unix_offset_us = clock.measure_unix_offset_us();
    let mut message = Message::default();
    loop {
        let (length, client) = socket.recv_from(message.as_flattened_mut()).await?;
        if length == size_of::<Message>() && message[0] == MAGIC {
            message[2] = (clock.now_us() + unix_offset_us).to_be_bytes();
            if let Err(error) = socket.send_to(message.as_flattened(), client).await {
                tracing::debug!(%client, %error, "cannot send the reference time");
            }
        }
    }
}

pub(super) struct ReferenceClient {
    address: SocketAddr,
    socket: UdpSocket,
    clock: HarnessClock,
}

impl ReferenceClient {
    pub async fn connect(reference: &str, clock: HarnessClock) -> anyhow::Result<Self> {
        let describe_failure = || format!("cannot resolve reference={reference:?} as HOST:PORT");
        let mut addresses =
            tokio::net::lookup_host(reference).await.with_context(describe_failure)?;
        let address = addresses.next().with_context(describe_failure)?;
        let socket = match address {
            SocketAddr::V4(_) => UdpSocket::bind((Ipv4Addr::UNSPECIFIED, 0)).await?,
            SocketAddr::V6(_) => UdpSocket::bind((Ipv6Addr::UNSPECIFIED, 0)).await?,
        };
        socket.connect(address).await?;
        Ok(Self { address, socket, clock })
    }

    /// Returns the most accurate of several exchanges.
    pub async fn measure_offset(&self) -> anyhow::Result<ClockSample> {
        let mut samples = Vec::new();
        for _ in 0..EXCHANGE_COUNT {
            if let Ok(Ok(sample)) = tokio::time::timeout(REPLY_TIMEOUT, self.exchange_times()).await
            {
                samples.push(sample);
            }
        }
        samples.into_iter().min_by_key(|sample| sample.error_us).with_context(|| {
            format!("reference={} does not reply; run `trackmesh lab clock` there", self.address)
        })
    }

    async fn exchange_times(&self) -> std::io::Result<ClockSample> {
        let sent_at_us = self.clock.now_us();
        let request: Message = [MAGIC, sent_at_us.to_be_bytes(), [0; 8]];
        self.socket.send(request.as_flattened()).await?;
        let mut reply = Message::default();
        // Skips the replies to requests that timed out.
        while reply[..2] != request[..2] {
            self.socket.recv(reply.as_flattened_mut()).await?;
        }
        Ok(ClockSample::new(sent_at_us, i64::from_be_bytes(reply[2]), self.clock.now_us()))
    }
}
