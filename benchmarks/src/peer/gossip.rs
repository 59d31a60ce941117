//! iroh-gossip, with one topic per track that subscribers join through its publisher.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures_util::TryStreamExt;
use iroh::address_lookup::memory::MemoryLookup;
use iroh::endpoint::{NetReportConfig, PortmapperConfig, QuicTransportConfig, presets};
use iroh::protocol::Router;
use iroh::{Endpoint, EndpointAddr, RelayMode, SecretKey};
use iroh_gossip::api::Event;
use iroh_gossip::proto::{HyparviewConfig, PlumtreeConfig};
use iroh_gossip::{Gossip, TopicId};
use noq_proto::congestion::{Bbr3Config, CubicConfig};
use tokio::sync::mpsc;
use trackmesh_checker::{HostIndex, TrackIndex};
use trackmesh_protocol::limits::MAX_FRAME_BYTES;

use super::{Frame, Peer};
use crate::config::{
    CongestionControl, GossipOptions, IDLE_TIMEOUT, KEEP_ALIVE_INTERVAL, PeerConfig,
};

/// The default of 30 s holds frames far beyond their deadline.
const CACHE_RETENTION: Duration = Duration::from_secs(2);

pub async fn run_transport(
    peer: Arc<Peer>,
    options: GossipOptions,
    frames: mpsc::Receiver<Frame>,
) -> anyhow::Result<()> {
    let endpoint = bind_endpoint(&peer.config, options.congestion_control).await?;
    let graft_timeout = Duration::from_millis(options.graft_timeout_ms);
    let gossip = Gossip::builder()
        .max_message_size(MAX_FRAME_BYTES)
        .membership_config(HyparviewConfig {
            active_view_capacity: options.active_view_capacity,
            ..Default::default()
        })
        .broadcast_config(PlumtreeConfig {
            graft_timeout_1: graft_timeout,
            graft_timeout_2: graft_timeout / 2,
            message_cache_retention: CACHE_RETENTION,
            ..Default::default()
        })
        .spawn(endpoint.clone());
    let _router = Router::builder(endpoint).accept(iroh_gossip::ALPN, gossip.clone()).spawn();
    let receive = {
        let (peer, gossip) = (peer.clone(), gossip.clone());
        move |track| receive_track(peer.clone(), gossip.clone(), track)
    };
    tokio::try_join!(publish_frames(&peer, &gossip, frames), peer.follow_epochs(receive))?;
    Ok(())
}

async fn bind_endpoint(
    config: &PeerConfig,
    congestion_control: CongestionControl,
) -> anyhow::Result<Endpoint> {
    let transport = QuicTransportConfig::builder()
        .max_idle_timeout(Some(IDLE_TIMEOUT.try_into()?))
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .initial_rtt(Duration::from_millis(100))
        .congestion_controller_factory(match congestion_control {
            CongestionControl::Cubic => Arc::new(CubicConfig::default()),
            CongestionControl::Bbr => Arc::new(Bbr3Config::default()),
        });
    let addresses =
        config.peer_addresses.iter().zip(0..).map(|(&address, host)| {
            EndpointAddr::new(derive_key(host).public()).with_ip_addr(address)
        });
    let builder = Endpoint::builder(presets::Minimal)
        .secret_key(derive_key(config.host))
        .transport_config(transport.build())
        .address_lookup(MemoryLookup::from_endpoint_info(addresses))
        .relay_mode(RelayMode::Disabled)
        .net_report_config(NetReportConfig::minimal())
        .portmapper_config(PortmapperConfig::Disabled)
        .clear_ip_transports()
        .bind_addr(config.media_address)?;
    Ok(builder.bind().await?)
}

async fn publish_frames(
    peer: &Peer,
    gossip: &Gossip,
    mut frames: mpsc::Receiver<Frame>,
) -> anyhow::Result<()> {
    let mut topics = BTreeMap::new();
    for track in peer.iter_published_tracks().collect::<Vec<_>>() {
        topics.insert(track, gossip.subscribe(derive_topic(track), Vec::new()).await?.split());
    }
    while let Some(Frame { track, message }) = frames.recv().await {
        let (sender, _) = topics.get_mut(&track).expect("the API accepts only published tracks");
        sender.broadcast(message).await?;
    }
    Ok(())
}

async fn receive_track(peer: Arc<Peer>, gossip: Gossip, track: TrackIndex) -> anyhow::Result<()> {
    let publisher = derive_key(peer.config.tracks[track as usize].publisher).public();
    let mut events = gossip.subscribe(derive_topic(track), vec![publisher]).await?;
    while let Some(event) = events.try_next().await? {
        if let Event::Received(message) = event {
            peer.deliver_frame(track, message.content);
        }
    }
    Ok(())
}

fn derive_key(host: HostIndex) -> SecretKey {
    SecretKey::from_bytes(&expand_index(host))
}

fn derive_topic(track: TrackIndex) -> TopicId {
    TopicId::from_bytes(expand_index(track))
}

fn expand_index(index: u32) -> [u8; 32] {
    std::array::from_fn(|offset| index.to_le_bytes()[offset % 4])
}
