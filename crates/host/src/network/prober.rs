//! Sends paced trains of binding requests to a director and collects the responses.

use std::collections::HashMap;
use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::future::{join_all, select_ok};
use futures_util::{SinkExt, TryStreamExt};
use is::stun::{StunMessage, TransId};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_tungstenite::Connector;
use tokio_tungstenite::tungstenite::Message;
use trackmesh_host_core::compute_ip_bytes;
use trackmesh_protocol::invitation::Invitation;
use trackmesh_support::DirectorUrls;
use trackmesh_support::read_unix_time_us;
use trackmesh_support::stun::{
    BindingClient, BindingResponse, MAX_MESSAGE_BYTES, MIN_REQUEST_BYTES, STUN_PATH,
};
use trackmesh_support::tls::create_client_config;

use super::addresses::{list_local_addresses, resolve_directors};
use crate::director_link::{Connection, open_connection, parse_websocket_urls};
use crate::socket::MediaSocket;

const SURVEY_REQUESTS_PER_DIRECTOR: usize = 8;
const SURVEY_RATE_BPS: u64 = 250_000;
const INITIAL_ROUND_TRIP: Duration = Duration::from_millis(750);
/// A response is awaited for the round trip plus this time.
pub const QUEUE_ALLOWANCE: Duration = Duration::from_millis(250);
const TCP_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub director: SocketAddr,
    pub sent_at: Instant,
    pub round_trip: Duration,
    /// The local system clock minus the director's.
    pub clock_offset_us: i64,
    pub response: BindingResponse,
}

enum Channel {
    Udp(Box<MediaSocket>),
    WebSocket(Box<Connection>),
}

pub struct Prober {
    urls: DirectorUrls,
    bound_address: SocketAddr,
    channel: Channel,
    client: BindingClient,
    pub min_round_trip: Duration,
}

/// The responses of all directors to small requests.
pub struct Survey {
    pub is_udp_blocked: bool,
    pub local_addresses: Vec<SocketAddr>,
    pub samples: Vec<Sample>,
    /// The sample with the shortest round trip.
    pub nearest: Sample,
}

impl Prober {
    /// Fails only for invalid parameters.
    pub fn new(invitation: &Invitation, listen_address: SocketAddr) -> anyhow::Result<Self> {
        let socket = MediaSocket::bind(listen_address)
            .with_context(|| format!("cannot listen on UDP address {listen_address}"))?;
        Ok(Self {
            urls: parse_websocket_urls(&invitation.director_urls, STUN_PATH)?,
            bound_address: socket.local_address,
            channel: Channel::Udp(Box::new(socket)),
            client: BindingClient::default(),
            min_round_trip: INITIAL_ROUND_TRIP,
        })
    }

    /// Switches to a WebSocket if no director answers over UDP.
    pub async fn survey_directors(&mut self) -> anyhow::Result<Survey> {
        let directors = resolve_directors(&self.urls.urls).await?;
        let local_addresses = list_local_addresses(self.bound_address, &directors);
        let mut samples = self.query_directors(&directors).await?;
        let is_udp_blocked = samples.is_empty();
        if is_udp_blocked {
            let director = self.switch_to_websocket().await.with_context(|| {
                format!("none of directors={directors:?} answers over UDP or TCP")
            })?;
            samples = self.query_directors(&[director]).await?;
        }
        let nearest = samples.iter().min_by_key(|sample| sample.round_trip);
        let nearest = *nearest.context("the director does not answer binding requests")?;
        self.min_round_trip = nearest.round_trip;
        Ok(Survey { is_udp_blocked, local_addresses, samples, nearest })
    }

    /// Sends all further requests over TCP, and returns the director that answers them.
    pub async fn switch_to_websocket(&mut self) -> anyhow::Result<SocketAddr> {
        let (channel, director) = connect_websocket(&self.urls).await?;
        self.channel = channel;
        Ok(director)
    }

    /// Connects to each replica as a host does, and exchanges a message that fills a TCP segment
    /// in both directions. Returns a result for each.
    pub async fn check_control_paths(&self) -> Vec<anyhow::Result<()>> {
        let connector = Connector::Rustls(create_client_config(self.urls.pin).into());
        let check_path = async |url| {
            let connection = open_connection(url, connector.clone(), TCP_TIMEOUT).await;
            let mut connection = connection.context("cannot connect")?;
            let message = Message::text("0".repeat(MAX_MESSAGE_BYTES));
            connection.send(message.clone()).await?;
            let echo = timeout(TCP_TIMEOUT, connection.try_next()).await;
            let echo = echo.context("full-size packets are lost")??;
            ensure!(echo == Some(message), "the replica disconnected or is older than this host");
            Ok(())
        };
        join_all(self.urls.urls.iter().map(check_path)).await
    }

    /// Sends a request for each director and length in `requests`, at `rate_bps`. Returns a
    /// sample for each answered one, in order of arrival.
    pub async fn send_train(
        &mut self,
        requests: &[(SocketAddr, usize)],
        rate_bps: u64,
    ) -> anyhow::Result<Vec<Sample>> {
        let (mut pending, mut samples) = (HashMap::new(), Vec::new());
        let mut next_send_at = Instant::now();
        for &(director, length) in requests {
            while Instant::now() < next_send_at {
                samples.extend(self.receive_samples(&mut pending, next_send_at).await?);
            }
            let transaction_id = TransId::new();
            let request = self.client.create_request(transaction_id, length);
            let ip_bytes = compute_ip_bytes(director, request.len());
            pending.insert(transaction_id, (director, Instant::now()));
            self.channel.send_request(director, request).await?;
            next_send_at += Duration::from_secs_f64(8.0 * ip_bytes as f64 / rate_bps as f64);
        }
        let deadline = Instant::now() + self.min_round_trip + QUEUE_ALLOWANCE;
        while !pending.is_empty() && Instant::now() < deadline {
            samples.extend(self.receive_samples(&mut pending, deadline).await?);
        }
        let round_trips = samples.iter().map(|sample: &Sample| sample.round_trip);
        self.min_round_trip = round_trips.fold(self.min_round_trip, Duration::min);
        Ok(samples)
    }

    async fn query_directors(&mut self, directors: &[SocketAddr]) -> anyhow::Result<Vec<Sample>> {
        let round = Vec::from_iter(directors.iter().map(|address| (*address, MIN_REQUEST_BYTES)));
        self.send_train(&round.repeat(SURVEY_REQUESTS_PER_DIRECTOR), SURVEY_RATE_BPS).await
    }

    async fn receive_samples(
        &mut self,
        pending: &mut HashMap<TransId, (SocketAddr, Instant)>,
        deadline: Instant,
    ) -> anyhow::Result<Vec<Sample>> {
        let Ok(messages) = timeout_at(deadline, self.channel.receive_messages()).await else {
            return Ok(Vec::new());
        };
        let create_sample = |message: &Vec<u8>| {
            let response = self.client.read_response(&StunMessage::parse(message).ok()?)?;
            let (director, sent_at) = pending.remove(&response.transaction_id)?;
            let round_trip = sent_at.elapsed();
            let local_time_us = read_unix_time_us() - round_trip.as_micros() as i64 / 2;
            let clock_offset_us = local_time_us.saturating_sub(response.server_time_us);
            Some(Sample { director, sent_at, round_trip, clock_offset_us, response })
        };
        Ok(messages?.iter().filter_map(create_sample).collect())
    }
}

impl Channel {
    async fn send_request(&mut self, director: SocketAddr, request: Vec<u8>) -> anyhow::Result<()> {
        match self {
            Self::Udp(socket) => socket.send_datagrams(director, &request, request.len()),
            Self::WebSocket(socket) => {
                timeout(TCP_TIMEOUT, socket.send(Message::binary(request))).await??
            }
        }
        Ok(())
    }

    /// Cancel safe.
    async fn receive_messages(&mut self) -> anyhow::Result<Vec<Vec<u8>>> {
        const MAX_BATCH_LENGTH: usize = 256;
        let mut messages = Vec::new();
        match self {
            Self::Udp(socket) => {
                socket.set_notifications(true)?;
                socket.wait_readable().await;
                socket
                    .receive_datagrams(MAX_BATCH_LENGTH, |_, _, bytes| messages.push(bytes.into()));
            }
            Self::WebSocket(socket) => {
                let message = socket.try_next().await?.context("the director disconnected")?;
                messages.push(message.into_data().into());
            }
        }
        Ok(messages)
    }
}

async fn connect_websocket(urls: &DirectorUrls) -> anyhow::Result<(Channel, SocketAddr)> {
    let connector = Connector::Rustls(create_client_config(urls.pin).into());
    let attempts =
        urls.urls.iter().map(|url| Box::pin(open_connection(url, connector.clone(), TCP_TIMEOUT)));
    let (socket, _) = select_ok(attempts).await?;
    let director = socket.get_ref().get_ref().peer_addr()?;
    Ok((Channel::WebSocket(Box::new(socket)), director))
}
