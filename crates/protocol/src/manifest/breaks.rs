//! The hosts whose audio no broadcast plays.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::ids::HostId;

/// Refers to no track, subscription or scene, so only `start_break` and `end_break` change it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Breaks {
    /// Applies to each host that is not in `exceptions`, also to one that is added later.
    is_session_wide: bool,
    exceptions: BTreeSet<HostId>,
}

impl Breaks {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn is_session_wide(&self) -> bool {
        self.is_session_wide
    }

    pub fn contains(&self, host: HostId) -> bool {
        self.is_session_wide != self.exceptions.contains(&host)
    }

    /// Without `host`, sets the state of the session and of all its hosts.
    pub(crate) fn set_state(&mut self, host: Option<HostId>, is_in_break: bool) {
        match host {
            None => *self = Self { is_session_wide: is_in_break, exceptions: BTreeSet::new() },
            Some(host) if is_in_break == self.is_session_wide => self.remove_exception(host),
            Some(host) => drop(self.exceptions.insert(host)),
        }
    }

    pub(crate) fn remove_exception(&mut self, host: HostId) {
        self.exceptions.remove(&host);
    }
}
