//! The reference clock of a run on several machines, which also stores the run's start time.
//!
//! A request is its type, the client's time and a value. The reply has another value, so it is never
//! larger than the request.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::time::Duration;

use anyhow::Context;
use tokio::net::UdpSocket;

use crate::playback::ClockSample;
use crate::recorder::HarnessClock;

/// The reply has the reference time. Each request type ends with its format version.
const READ_CLOCK: [u8; 8] = *b"tmclock1";
/// The reply has the start time that was set last, or 0.
const GET_START_TIME: [u8; 8] = *b"tmgetst1";
const SET_START_TIME: [u8; 8] = *b"tmsetst1";
const START_POLL_INTERVAL: Duration = Duration::from_millis(500);
const EXCHANGE_COUNT: usize = 8;
const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

type Message = [[u8; 8]; 3];

/// Answers requests with a monotonic clock that starts at this machine's Unix time.
pub async fn serve_reference_clock(socket: UdpSocket) -> std::io::Result<()> {
    let clock = HarnessClock::start();
    let unix_offset_us = clock.measure_unix_offset_us();
    let mut message = Message::default();
    let mut start_time = 0_i64.to_be_bytes();
    loop {
        let (length, client) = socket.recv_from(message.as_flattened_mut()).await?;
        match message[0] {
            _ if length != size_of::<Message>() => continue,
            READ_CLOCK => message[2] = (clock.now_us() + unix_offset_us).to_be_bytes(),
            GET_START_TIME => message[2] = start_time,
            SET_START_TIME => start_time = message[2],
            _ => continue,
        }
        if let Err(error) = socket.send_to(message.as_flattened(), client).await {
            tracing::debug!(%client, %error, "cannot reply to a client of the reference clock");
        }
    }
}

pub(crate) struct ReferenceClient {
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
            let sent_at_us = self.clock.now_us();
            if let Some(reference_us) = self.send_request(READ_CLOCK, 0).await {
                samples.push(ClockSample::new(sent_at_us, reference_us, self.clock.now_us()));
            }
        }
        let sample = samples.into_iter().min_by_key(|sample| sample.error_us);
        sample.with_context(|| self.describe_timeout())
    }

    pub async fn announce_start_time(&self, start_at_us: i64) -> anyhow::Result<()> {
        for _ in 0..EXCHANGE_COUNT {
            if self.send_request(SET_START_TIME, start_at_us).await.is_some() {
                return Ok(());
            }
        }
        anyhow::bail!(self.describe_timeout())
    }

    /// Ignores a start time that precedes this call, because it belongs to an earlier run.
    pub async fn wait_for_start_time(&self) -> anyhow::Result<i64> {
        let called_at_us = self.clock.now_us() + self.measure_offset().await?.offset_us;
        loop {
            match self.send_request(GET_START_TIME, 0).await {
                Some(start_at_us) if start_at_us > called_at_us => return Ok(start_at_us),
                _ => tokio::time::sleep(START_POLL_INTERVAL).await,
            }
        }
    }

    fn describe_timeout(&self) -> String {
        format!("reference={} does not reply; run `trackmesh lab clock` there", self.address)
    }

    /// Returns the value of the reply, or `None` if there is none within [`REPLY_TIMEOUT`].
    async fn send_request(&self, request_type: [u8; 8], value: i64) -> Option<i64> {
        let request = [request_type, self.clock.now_us().to_be_bytes(), value.to_be_bytes()];
        let exchange = async {
            self.socket.send(request.as_flattened()).await.ok()?;
            let mut reply = Message::default();
            // Skips the replies to requests that timed out.
            while reply[..2] != request[..2] {
                self.socket.recv(reply.as_flattened_mut()).await.ok()?;
            }
            Some(i64::from_be_bytes(reply[2]))
        };
        tokio::time::timeout(REPLY_TIMEOUT, exchange).await.ok()?
    }
}

/// Returns the next start time that [`Player::play_crew`](super::Player::play_crew) announces to
/// the clock at `reference`.
pub async fn wait_for_announced_start(reference: &str) -> anyhow::Result<i64> {
    ReferenceClient::connect(reference, HarnessClock::start()).await?.wait_for_start_time().await
}

/// Returns at that start time.
pub async fn sleep_until_announced_start(reference: &str) -> anyhow::Result<()> {
    let client = ReferenceClient::connect(reference, HarnessClock::start()).await?;
    let start_at_us = client.wait_for_start_time().await?;
    client.clock.sleep_until(start_at_us - client.measure_offset().await?.offset_us).await;
    Ok(())
}

#[cfg(test)]
mod tests;
