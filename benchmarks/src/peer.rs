//! One host of another system: a single-threaded process, as `trackmesh host` is.

mod api;
mod bare_udp;
mod gossip;
mod moq;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;
use trackmesh_checker::TrackIndex;

use crate::config::{PeerConfig, System, get_unix_time_us};

const QUEUE_LENGTH: usize = 4096;
const RESUBSCRIBE_INTERVAL: Duration = Duration::from_millis(50);

pub struct Frame {
    pub track: TrackIndex,
    /// Opaque to the transport.
    pub message: Bytes,
}

pub struct Peer {
    pub config: PeerConfig,
    deliveries: mpsc::Sender<Frame>,
}

pub fn run_peer(config: PeerConfig) -> anyhow::Result<()> {
    let (deliveries, delivered_frames) = mpsc::channel(QUEUE_LENGTH);
    let (publications, frames) = mpsc::channel(QUEUE_LENGTH);
    let peer = Arc::new(Peer { config, deliveries });
    let api = api::serve_api(peer.clone(), publications, delivered_frames);
    let transport = async move {
        match peer.config.system.clone() {
            System::BareUdp { batch_interval_ms } => {
                let batch_interval = batch_interval_ms.map(Duration::from_millis);
                bare_udp::run_transport(&peer, batch_interval, frames).await
            }
            System::IrohGossip(options) => gossip::run_transport(peer, options, frames).await,
            System::MoqRelay(options) => moq::run_transport(peer, options, frames).await,
        }
    };
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        tokio::select! {
            result = api => result,
            result = tokio::spawn(transport) => result?,
        }
    })
}

impl Peer {
    fn deliver_frame(&self, track: TrackIndex, message: Bytes) {
        if self.deliveries.try_send(Frame { track, message }).is_err() {
            eprintln!("the delivery queue is full; dropped a frame of track={track}");
        }
    }

    fn iter_published_tracks(&self) -> impl Iterator<Item = TrackIndex> {
        let tracks = self.config.tracks.iter().zip(0..);
        tracks.filter(|(track, _)| track.publisher == self.config.host).map(|(_, index)| index)
    }

    /// Keeps `receive_track` running for each track while the epochs subscribe to it.
    async fn follow_epochs<F>(
        &self,
        receive_track: impl Fn(TrackIndex) -> F + Clone + Send + 'static,
    ) -> anyhow::Result<()>
    where
        F: Future<Output = anyhow::Result<()>> + Send,
    {
        let mut tasks = BTreeMap::new();
        for epoch in &self.config.epochs {
            let delay_us = (epoch.start_unix_us - get_unix_time_us()).max(0);
            tokio::time::sleep(Duration::from_micros(delay_us as u64)).await;
            tasks.retain(|track, _| epoch.subscriptions.contains(track));
            for &track in &epoch.subscriptions {
                let receive_track = receive_track.clone();
                let subscription = async move {
                    loop {
                        if let Err(error) = receive_track(track).await {
                            eprintln!("resubscribing to track={track}: {error:#}");
                        }
                        tokio::time::sleep(RESUBSCRIBE_INTERVAL).await;
                    }
                };
                tasks
                    .entry(track)
                    .or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(subscription)));
            }
        }
        std::future::pending().await
    }
}
