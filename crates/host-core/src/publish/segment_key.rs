//! Decides who can read a segment, and when a change of those hosts ends it.

use trackmesh_protocol::ids::HostId;
use trackmesh_protocol::route::Route;

use crate::delivery::Delivery;
use crate::encryption::{FrameEncryptor, StreamKeys, WrappedKeys};

pub(super) struct SegmentKey {
    pub encryptor: FrameEncryptor,
    keys: StreamKeys,
    /// The manifest's version and the keyring's revision for which `keys` has the right readers.
    reviewed_state: (u64, u64),
}

impl SegmentKey {
    /// `previous` is that of the stream's latest segment.
    pub fn new(
        delivery: &mut Delivery,
        route: &Route,
        segment: u32,
        previous: Option<Self>,
    ) -> (Self, WrappedKeys) {
        let mut keys = previous.map(|previous| previous.keys).unwrap_or_default();
        let readers = Vec::from_iter(iter_readers(delivery, route));
        let (encryptor, wrapped) =
            keys.create_segment_key(&mut delivery.keyring, readers.into_iter(), segment);
        (Self { encryptor, keys, reviewed_state: get_state(delivery) }, wrapped)
    }

    /// Returns whether exactly the hosts that may read `route` now have this key. If not, the next
    /// frame needs a new one, without waiting for a new route.
    pub fn review_readers(&mut self, delivery: &Delivery, route: &Route) -> bool {
        let state = get_state(delivery);
        let is_current = self.reviewed_state == state
            || self.keys.has_readers(&delivery.keyring, iter_readers(delivery, route));
        if is_current {
            self.reviewed_state = state;
        }
        is_current
    }
}

fn get_state(delivery: &Delivery) -> (u64, u64) {
    (delivery.manifest.version, delivery.keyring.get_revision())
}

fn iter_readers(delivery: &Delivery, route: &Route) -> impl Iterator<Item = HostId> {
    route.iter_subscribers().filter(|host| !delivery.is_unsubscribed(route, *host))
}
