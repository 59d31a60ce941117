//! Forwards the sealed control messages of hosts that reach no director themselves.

use std::collections::BTreeMap;

use trackmesh_protocol::control::HostMessage;
use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::proxy::Envelope;
use trackmesh_protocol::time::MonotonicTime;

use super::member::{Member, Outputs};
use crate::message::ProxyMessage;

/// Ends a loop, which lasts until one of the hosts in it finds its connection unresponsive.
const MAX_HOP_COUNT: u8 = 8;

/// For each host of the manifest, the peer from which its latest request came.
pub(super) type ReturnPaths = BTreeMap<HostId, HostId>;

impl Member {
    pub fn handle_proxy_message(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        peer: HostId,
        message: ProxyMessage,
    ) {
        let paths = &mut outputs.director;
        let is_direct = paths.direct.is_responsive(now);
        let next_proxy = paths.proxied.as_ref().map(|proxied| proxied.proxy);
        let next_proxy = next_proxy.filter(|proxy| *proxy != peer);
        let is_proxied = next_proxy.is_some() && paths.get_responsive_proxy(now).is_some();
        match message {
            ProxyMessage::Solicitation => {
                self.offer_renewal(outputs, now, peer);
                if let Some(revision) = self.get_revision()
                    && (is_direct || is_proxied)
                {
                    let (mut links, ..) = self.split_media_path(outputs, now);
                    links.send_proxy_message(peer, &ProxyMessage::Offer { revision });
                }
            }
            ProxyMessage::Offer { revision } => {
                self.handle_proxy_offer(outputs, now, peer, revision)
            }
            ProxyMessage::Request { hop_count, envelope }
                if hop_count < MAX_HOP_COUNT
                    && self.manifest.hosts.contains_key(&envelope.host) =>
            {
                self.return_paths.insert(envelope.host, peer);
                match next_proxy.filter(|_| !is_direct) {
                    Some(proxy) => {
                        let request = ProxyMessage::Request { hop_count: hop_count + 1, envelope };
                        self.split_media_path(outputs, now).0.send_proxy_message(proxy, &request);
                    }
                    None => paths.direct.send_message(HostMessage::Proxied(envelope)),
                }
            }
            ProxyMessage::Chunk { hop_count, envelope } if hop_count < MAX_HOP_COUNT => {
                self.route_chunk(outputs, now, hop_count, envelope)
            }
            ProxyMessage::RenewalOffer { revision } => {
                self.request_renewal(outputs, now, peer, revision)
            }
            ProxyMessage::RenewalRequest => self.send_renewal(outputs, now, peer),
            ProxyMessage::Renewal(envelope) => self.apply_renewal(outputs, now, &envelope),
            ProxyMessage::Request { .. } | ProxyMessage::Chunk { .. } => {}
        }
    }

    /// Handles `envelope`, which has passed `hop_count` links, or forwards it to its host.
    pub fn route_chunk(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        hop_count: u8,
        envelope: Envelope,
    ) {
        if envelope.host == self.host {
            self.handle_own_envelope(outputs, now, &envelope);
        } else if let Some(&peer) = self.return_paths.get(&envelope.host) {
            let chunk = ProxyMessage::Chunk { hop_count: hop_count + 1, envelope };
            self.split_media_path(outputs, now).0.send_proxy_message(peer, &chunk);
        }
    }
}
