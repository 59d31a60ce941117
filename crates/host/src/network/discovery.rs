//! Keeps this host's addresses current by asking the directors from the media socket.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use is::stun::{StunMessage, TransId};
use itertools::Itertools;
use tokio::sync::watch;
use trackmesh_protocol::time::MonotonicTime;
use trackmesh_support::WarningThrottle;
use trackmesh_support::stun::{BindingClient, MIN_REQUEST_BYTES};
use url::Url;

use super::addresses::{list_local_addresses, resolve_directors};
use super::site::has_same_prefix;

/// Below the 30 s after which common routers remove an idle UDP mapping.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(15);
/// The least time between two queries. It doubles while no director answers.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const MAX_MAPPED_ADDRESSES: usize = 4;
/// A replaced replica may keep its name and get another address.
const RESOLUTION_INTERVAL: Duration = Duration::from_secs(60);
const RESOLUTION_RETRY_INTERVAL: Duration = Duration::from_millis(500);

pub struct Discovery {
    client: BindingClient,
    bound_address: SocketAddr,
    directors: watch::Receiver<Vec<SocketAddr>>,
    local_addresses: Vec<SocketAddr>,
    /// Each director that answered and the address that it saw, oldest first.
    mappings: Vec<(SocketAddr, SocketAddr)>,
    transaction_id: TransId,
    queried_at: MonotonicTime,
    next_query_at: MonotonicTime,
    /// `None` once the current transaction has a response.
    retry_interval: Option<Duration>,
}

impl Discovery {
    /// Waits until the name of a director resolves.
    pub async fn start(
        bound_address: SocketAddr,
        list_urls: impl Fn() -> Vec<Url> + Send + 'static,
    ) -> Self {
        let mut throttle = WarningThrottle::default();
        let (sender, directors) = loop {
            let urls = list_urls();
            match resolve_directors(&urls).await {
                Ok(addresses) => break watch::channel(addresses),
                Err(error) if throttle.admit_warning() => tracing::warn!(%error, "retrying"),
                Err(_) => {}
            }
            tokio::time::sleep(RESOLUTION_RETRY_INTERVAL).await;
        };
        tokio::spawn(refresh_directors(list_urls, sender));
        Self::new(bound_address, directors)
    }

    fn new(bound_address: SocketAddr, directors: watch::Receiver<Vec<SocketAddr>>) -> Self {
        let local_addresses = list_local_addresses(bound_address, &directors.borrow());
        Self {
            client: BindingClient::default(),
            bound_address,
            local_addresses,
            directors,
            mappings: Vec::new(),
            transaction_id: TransId::new(),
            queried_at: MonotonicTime::MIN,
            next_query_at: MonotonicTime::MIN,
            retry_interval: None,
        }
    }

    /// Returns the local addresses, then one mapped address for each public IP address.
    pub fn list_addresses(&self) -> Vec<SocketAddr> {
        let mapped = self.mappings.iter().map(|(_, mapped)| *mapped).unique_by(SocketAddr::ip);
        let mapped = mapped.take(MAX_MAPPED_ADDRESSES);
        self.local_addresses.iter().copied().chain(mapped).unique().collect()
    }

    /// Returns whether a peer that advertises `address` has this host's NAT or IPv6 subnet.
    pub fn is_behind_same_router(&self, address: SocketAddr) -> bool {
        let mut local_addresses = self.local_addresses.iter();
        match address.ip() {
            ip if ip.is_loopback() => false,
            IpAddr::V6(_) => local_addresses.any(|local| has_same_prefix(*local, address)),
            ip => {
                self.mappings.iter().any(|(_, mapped)| mapped.ip() == ip)
                    && local_addresses.all(|local| local.ip() != ip)
            }
        }
    }

    /// Queries soon, because a lost link can mean that this host's address has changed.
    pub fn request_refresh(&mut self) {
        self.next_query_at = self.next_query_at.min(self.queried_at + MIN_RETRY_INTERVAL);
    }

    pub fn poll_timeout(&self) -> MonotonicTime {
        self.next_query_at
    }

    /// Returns the requests to send.
    pub fn handle_timeout(&mut self, now: MonotonicTime) -> Vec<(SocketAddr, Vec<u8>)> {
        if now < self.next_query_at {
            return Vec::new();
        }
        let retry_interval = match self.retry_interval {
            Some(previous) => MAX_RETRY_INTERVAL.min(2 * previous),
            None => {
                self.transaction_id = TransId::new();
                MIN_RETRY_INTERVAL
            }
        };
        self.retry_interval = Some(retry_interval);
        (self.queried_at, self.next_query_at) = (now, now + retry_interval);
        let directors = self.directors.borrow();
        self.local_addresses = list_local_addresses(self.bound_address, &directors);
        let request = self.client.create_request(self.transaction_id, MIN_REQUEST_BYTES);
        directors.iter().map(|director| (*director, request.clone())).collect()
    }

    /// Returns false if `message` is not a response to the current query.
    pub fn handle_message(&mut self, source: SocketAddr, message: &StunMessage) -> bool {
        let Some(response) = self.client.read_response(message) else { return false };
        let directors = self.directors.borrow();
        if response.transaction_id != self.transaction_id || !directors.contains(&source) {
            return false;
        }
        self.mappings.retain(|(director, _)| directors.contains(director));
        if self.retry_interval.take().is_some() {
            self.next_query_at = self.queried_at + KEEPALIVE_INTERVAL;
        }
        let mapping = (source, response.mapped_address);
        if !self.mappings.contains(&mapping) {
            if self.mappings.iter().any(|(director, _)| *director == source) {
                // The router has replaced its mappings, so the other answers are outdated.
                self.mappings.retain(|(director, _)| director.is_ipv4() != source.is_ipv4());
            }
            self.mappings.push(mapping);
        }
        true
    }
}

/// Runs until `directors` has no receiver. Keeps the last addresses while no name resolves.
async fn refresh_directors(
    list_urls: impl Fn() -> Vec<Url>,
    directors: watch::Sender<Vec<SocketAddr>>,
) {
    while tokio::time::timeout(RESOLUTION_INTERVAL, directors.closed()).await.is_err() {
        let urls = list_urls();
        match resolve_directors(&urls).await {
            Ok(addresses) => drop(directors.send_replace(addresses)),
            Err(error) => tracing::warn!(%error, "address discovery keeps its previous directors"),
        }
    }
}

#[cfg(test)]
mod tests;
