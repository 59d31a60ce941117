//! A network that delays, reorders and loses messages. A message in flight outlives its sender.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{BoxFuture, OptionFuture};
use openraft::type_config::TypeConfigExt;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;
use trackmesh_protocol::codec::{decode, encode_stored};

use super::SharedRng;
use super::value_list::ValueList;
use crate::consensus::byte_stream::ByteStream;
use crate::consensus::rpc::{
    RefusalTimes, Reply, Request, TrafficClass, Transport, compute_transfer_time,
    record_connection_attempt,
};
use crate::consensus::types::TypeConfig;
use crate::consensus::{Consensus, ConsensusError};

/// The largest request that passes the links of `black_hole_address`.
const BLACK_HOLE_MAX_BYTES: usize = 1200;

#[derive(Clone)]
pub struct Process {
    pub consensus: Consensus<ValueList>,
    /// Cancelled when the process ends.
    pub exit: CancellationToken,
}

#[derive(Default)]
pub struct NetworkState {
    /// The latest process at each address.
    pub processes: BTreeMap<String, Process>,
    /// Pairs of source and destination address.
    pub blocked_links: BTreeSet<(String, String)>,
    /// Blocked links deliver their messages when they reopen, as TCP does.
    pub buffers_blocked_messages: bool,
    /// Blocked links refuse connections, as if no process ran at the destination.
    pub refuses_blocked_links: bool,
    /// Replies are exempt, as with a firewall that admits connections in one direction.
    pub request_filter: Option<RequestFilter>,
    /// The rate of each connection, which carries its requests in order.
    pub bytes_per_second: Option<f64>,
    /// The address whose links drop full-size packets. Requires `bytes_per_second`.
    pub black_hole_address: Option<String>,
    /// Added to the delay of every message.
    pub latency: Option<Duration>,
    /// An address, and the latency that replaces `latency` on its links.
    pub distant_replica: Option<(String, Duration)>,
    /// By source and destination address; replaces `latency`.
    pub link_latencies: BTreeMap<(String, String), Duration>,
    /// Added to the delay of each request on a connection for entries.
    pub append_delay: Option<Duration>,
    /// Held while the connection from a source to a destination carries a request.
    connection_locks: HashMap<(String, String, TrafficClass), Arc<tokio::sync::Mutex<()>>>,
}

/// Returns whether a request from a source to a destination is delivered.
pub type RequestFilter = Box<dyn FnMut(&str, &str, &Request) -> bool + Send>;

#[derive(Clone)]
pub struct Network {
    pub state: Arc<Mutex<NetworkState>>,
    pub rng: SharedRng,
}

impl Network {
    pub fn find_running_process(&self, address: &str) -> Option<Process> {
        self.state
            .lock()
            .processes
            .get(address)
            .filter(|process| !process.exit.is_cancelled())
            .cloned()
    }

    async fn transmit_request(
        &self,
        source: &str,
        destination: &str,
        request: &Request,
    ) -> Option<()> {
        let (lock, bytes_per_second) = {
            let mut state = self.state.lock();
            let filter = state.request_filter.as_mut();
            filter.is_none_or(|filter| filter(source, destination, request)).then_some(())?;
            let connection =
                (source.to_owned(), destination.to_owned(), request.get_traffic_class());
            (state.connection_locks.entry(connection).or_default().clone(), state.bytes_per_second)
        };
        let append_delay = self.state.lock().append_delay;
        let delay =
            append_delay.filter(|_| request.get_traffic_class() == TrafficClass::Replication);
        OptionFuture::from(delay.map(tokio::time::sleep)).await;
        let Some(rate) = bytes_per_second else {
            return self.transmit_message(source, destination).await;
        };
        let _guard = lock.lock().await;
        let byte_count = encode_stored(request).len();
        let has_black_hole = (self.state.lock().black_hole_address.as_deref())
            .is_some_and(|address| [source, destination].contains(&address));
        if has_black_hole && byte_count > BLACK_HOLE_MAX_BYTES {
            // The request blocks its connection until that is replaced, which takes at least 1 s.
            tokio::time::sleep(Duration::from_secs(1)).await;
            return None;
        }
        let record_progress = |is_incomplete| {
            let process = self.find_running_process(destination);
            if let Some(process) = process.filter(|_| !compute_transfer_time(byte_count).is_zero())
            {
                process.consensus.record_transfer_progress(is_incomplete);
            }
        };
        let end_time = Instant::now() + Duration::from_secs_f64(byte_count as f64 / rate);
        while Instant::now() < end_time {
            record_progress(true);
            tokio::time::sleep_until(end_time.min(Instant::now() + Duration::from_secs(1))).await;
        }
        record_progress(false);
        self.transmit_message(source, destination).await
    }

    /// Waits until a message arrives; `None` if it is lost.
    async fn transmit_message(&self, source: &str, destination: &str) -> Option<()> {
        let link = (source.to_owned(), destination.to_owned());
        while self.state.lock().blocked_links.contains(&link) {
            self.state.lock().buffers_blocked_messages.then_some(())?;
            self.rng.sleep_up_to(200).await;
        }
        let latency = match &*self.state.lock() {
            NetworkState { distant_replica: Some((address, latency)), .. }
                if [source, destination].contains(&address.as_str()) =>
            {
                Some(*latency)
            }
            state => state.link_latencies.get(&link).copied().or(state.latency),
        };
        OptionFuture::from(latency.map(tokio::time::sleep)).await;
        self.rng.sleep_up_to(if self.rng.sample_outlier(0.005) { 1500 } else { 10 }).await;
        (!self.rng.sample_outlier(0.002)).then_some(())
    }
}

#[derive(Clone)]
pub struct SimulatedTransport {
    pub network: Network,
    pub source: String,
    pub exit: CancellationToken,
    pub refusals: watch::Sender<RefusalTimes>,
}

impl SimulatedTransport {
    async fn exchange_messages(self, destination: String, request: Request) -> Option<Reply> {
        {
            let state = self.network.state.lock();
            let link = (self.source.clone(), destination.clone());
            if state.refuses_blocked_links && state.blocked_links.contains(&link) {
                record_connection_attempt(&self.refusals, &destination, true);
            }
        }
        self.network.transmit_request(&self.source, &destination, &request).await?;
        let process = self.network.find_running_process(&destination);
        let is_refused = process.is_none();
        let reply = match process {
            Some(Process { consensus, exit }) => {
                let request = decode(&encode_stored(&request)).unwrap();
                let reply = exit.run_until_cancelled(consensus.handle_request(request)).await;
                reply.filter(|_| !exit.is_cancelled())?
            }
            None => Err(ConsensusError::from_rejection("connection refused")),
        };
        self.network.transmit_message(&destination, &self.source).await?;
        record_connection_attempt(&self.refusals, &destination, is_refused);
        Some(reply)
    }
}

impl Transport for SimulatedTransport {
    fn send_request(&self, address: &str, request: Request) -> BoxFuture<'static, Reply> {
        if self.exit.is_cancelled() {
            return Box::pin(std::future::pending());
        }
        let exchange =
            TypeConfig::spawn(self.clone().exchange_messages(address.to_owned(), request));
        Box::pin(async move {
            match exchange.await.unwrap() {
                Some(reply) => reply,
                None => std::future::pending().await,
            }
        })
    }

    fn send_snapshot(
        &self,
        address: &str,
        request: Request,
        state: ByteStream,
    ) -> BoxFuture<'static, Reply> {
        let (transport, address) = (self.clone(), address.to_owned());
        Box::pin(async move {
            let encoded = state.embed_in_message(&request).collect_bytes().await;
            let request = decode(&encoded.map_err(ConsensusError::from_rejection)?).unwrap();
            transport.send_request(&address, request).await
        })
    }

    /// Unordered, unlike the real transport: the notifications of consensus need no order.
    fn send_notification(&self, address: &str, request: Request) {
        drop(self.send_request(address, request));
    }

    fn watch_refusals(&self) -> watch::Receiver<RefusalTimes> {
        self.refusals.subscribe()
    }
}
