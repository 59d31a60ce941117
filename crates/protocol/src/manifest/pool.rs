//! The hosts through which the machines of the relay pool serve a session.
//!
//! The directors add and remove them without a new manifest version, and no operation can name them.

use super::{Host, HostRole, Manifest};
use crate::ids::HostId;

/// Contains `/`, which the name of no other host does.
pub const POOL_RELAY_PREFIX: &str = "pool/";

impl Host {
    /// Returns whether the directors have assigned this relay node from the pool.
    pub fn is_pool_relay(&self) -> bool {
        self.name.starts_with(POOL_RELAY_PREFIX)
    }
}

impl Manifest {
    /// Lists the hosts other than pool relays.
    pub fn iter_crew_hosts(&self) -> impl Iterator<Item = (&HostId, &Host)> {
        self.hosts.iter().filter(|(_, host)| !host.is_pool_relay())
    }

    /// Adds the pool machine `name` as the host `id`, or removes that host if `name` is `None`.
    pub fn set_pool_relay(&mut self, id: HostId, name: Option<&str>) {
        let Some(name) = name else {
            self.hosts.remove(&id);
            return;
        };
        let host = Host {
            name: format!("{POOL_RELAY_PREFIX}{name}"),
            role: HostRole::Relay,
            private: false,
            layout: Default::default(),
            uplink_bps: None,
            take_number: None,
        };
        self.hosts.insert(id, host);
        self.next_host_id = HostId(id.0.saturating_add(1));
    }
}
