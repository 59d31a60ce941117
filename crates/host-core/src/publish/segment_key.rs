//! Decides who can read a segment, and when a change of those hosts ends it.

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::keys::PublicKey;
use trackmesh_protocol::route::Route;

use crate::delivery::Delivery;
use crate::encryption::{FrameEncryptor, WrappedKeys};

pub(super) struct SegmentKey {
    pub encryptor: FrameEncryptor,
    readers: Vec<(HostId, PublicKey)>,
    /// The manifest's version and the keyring's revision for which `readers` is known to be right.
    reviewed_state: (u64, u64),
}

impl SegmentKey {
    pub fn new(delivery: &mut Delivery, route: &Route, segment: u32) -> (Self, WrappedKeys) {
        let readers = list_readers(delivery, route);
        let is_reader = |host| readers.iter().any(|(reader, _)| *reader == host);
        let (encryptor, keys) = delivery.keyring.create_segment_key(route, segment, is_reader);
        (Self { encryptor, readers, reviewed_state: get_state(delivery) }, keys)
    }

    /// Returns whether exactly the hosts that may read `route` now have this key. If not, the next
    /// frame needs a new one, without waiting for a new route.
    pub fn review_readers(&mut self, delivery: &Delivery, route: &Route) -> bool {
        let state = get_state(delivery);
        let is_current =
            self.reviewed_state == state || self.readers == list_readers(delivery, route);
        if is_current {
            self.reviewed_state = state;
        }
        is_current
    }
}

fn get_state(delivery: &Delivery) -> (u64, u64) {
    (delivery.manifest.version, delivery.keyring.get_revision())
}

fn list_readers(delivery: &Delivery, route: &Route) -> Vec<(HostId, PublicKey)> {
    let hosts = route.iter_subscribers().filter(|host| !delivery.is_unsubscribed(route, *host));
    hosts.filter_map(|host| Some((host, delivery.keyring.find_joined_key(host)?))).collect()
}
