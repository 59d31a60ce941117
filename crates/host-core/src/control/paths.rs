//! The host's connections to the directors: a direct one, and at times one through a peer.
//!
//! Each connection delivers the session's updates without gaps, from a revision that the host had
//! applied when it opened. The host therefore applies whichever copy of an update arrives first.

use trackmesh_protocol::control::{HostMessage, HostReport};
use trackmesh_protocol::time::MonotonicTime;

use super::{DirectorConnection, ProxiedConnection};

pub(crate) struct DirectorPaths {
    pub direct: DirectorConnection,
    pub proxied: Option<ProxiedConnection>,
}

impl DirectorPaths {
    pub fn new(now: MonotonicTime) -> Self {
        Self { direct: DirectorConnection::new(now), proxied: None }
    }

    pub fn send_report(&mut self, report: HostReport) {
        self.send_message(HostMessage::Report(report));
    }

    pub fn send_message(&mut self, message: HostMessage) {
        if let Some(proxied) = &mut self.proxied {
            proxied.connection.send_message(message.clone());
        }
        self.direct.send_message(message);
    }

    /// Returns the proxied connection if it answers pings.
    pub fn get_responsive_proxy(&self, now: MonotonicTime) -> Option<&ProxiedConnection> {
        self.proxied.as_ref().filter(|proxied| proxied.connection.is_responsive(now))
    }
}
