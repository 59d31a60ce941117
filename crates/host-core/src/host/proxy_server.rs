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

/// For each host of the manifest, the peer from which its latest request came, and the proxy to which
/// it went unless that was the direct connection.
pub(super) type ReturnPaths = BTreeMap<HostId, (HostId, Option<HostId>)>;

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
        let own_proxy = paths.proxied.as_ref().map(|proxied| proxied.proxy);
        let next_proxy = own_proxy.filter(|proxy| *proxy != peer);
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
                let (host, next_proxy) = (envelope.host, next_proxy.filter(|_| !is_direct));
                if let Some(address) =
                    self.endpoint.get_reachable_address(host).filter(|_| host == peer)
                {
                    self.rejection_repeater.record_client(host, address);
                }
                let previous_path = self.return_paths.insert(host, (peer, next_proxy));
                match next_proxy {
                    Some(proxy) => {
                        let request = ProxyMessage::Request { hop_count: hop_count + 1, envelope };
                        self.split_media_path(outputs, now).0.send_proxy_message(proxy, &request);
                    }
                    None => paths.direct.send_message(HostMessage::Proxied(envelope)),
                }
                // Updates would continue on the previous path, so the host would notice no failure.
                if previous_path.is_some_and(|(_, previous)| previous != next_proxy) {
                    self.route_path_change(outputs, now, 0, host);
                }
            }
            ProxyMessage::PathChanged { hop_count, host }
                if hop_count < MAX_HOP_COUNT && own_proxy == Some(peer) =>
            {
                self.route_path_change(outputs, now, hop_count, host)
            }
            ProxyMessage::Chunk { hop_count, envelope } if hop_count < MAX_HOP_COUNT => {
                self.route_chunk(outputs, now, hop_count, envelope)
            }
            ProxyMessage::RenewalOffer { revision } => {
                self.request_renewal(outputs, now, peer, revision)
            }
            ProxyMessage::RenewalRequest => self.send_renewal(outputs, now, peer),
            ProxyMessage::Renewal(envelope) => self.apply_renewal(outputs, now, &envelope),
            ProxyMessage::Request { .. }
            | ProxyMessage::Chunk { .. }
            | ProxyMessage::PathChanged { .. } => {}
        }
    }

    /// Opens the proxied connection again if `host` is this host, and otherwise tells that host to.
    fn route_path_change(
        &mut self,
        outputs: &mut Outputs,
        now: MonotonicTime,
        hop_count: u8,
        host: HostId,
    ) {
        if host == self.host {
            if let Some(proxy) = outputs.director.proxied.as_ref().map(|proxied| proxied.proxy) {
                self.open_proxied_connection(outputs, now, proxy);
            }
        } else if let Some(&(peer, _)) = self.return_paths.get(&host) {
            let message = ProxyMessage::PathChanged { hop_count: hop_count + 1, host };
            self.split_media_path(outputs, now).0.send_proxy_message(peer, &message);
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
        self.rejection_repeater.record_envelope(&envelope);
        if envelope.host == self.host {
            self.handle_own_envelope(outputs, now, &envelope);
        } else if let Some(&(peer, _)) = self.return_paths.get(&envelope.host) {
            let chunk = ProxyMessage::Chunk { hop_count: hop_count + 1, envelope };
            self.split_media_path(outputs, now).0.send_proxy_message(peer, &chunk);
        }
    }
}
