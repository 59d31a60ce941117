//! Wakes the readers of a session when it changes, and the connections that the change concerns.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{broadcast, watch};
use trackmesh_director_core::{DirectorState, Notice, Session, SessionId};
use trackmesh_protocol::ids::HostId;

use crate::consensus::Consensus;

/// A connection that lags by more loses notices, which the leader repeats.
const NOTICE_QUEUE_CAPACITY: usize = 128;

pub(super) struct SessionHub {
    consensus: Consensus<DirectorState>,
    /// The state is read under this lock, so that no channel receives an older session.
    channels: Mutex<HashMap<SessionId, SessionChannels>>,
}

struct SessionChannels {
    wakeups: HashMap<HostId, watch::Sender<()>>,
    state: watch::Sender<Option<Arc<Session>>>,
    notices: broadcast::Sender<Arc<Notice>>,
}

pub(super) struct SessionSubscription {
    pub state: watch::Receiver<Option<Arc<Session>>>,
    /// Changes after each change of `state` that concerns the host.
    pub wakeup: watch::Receiver<()>,
    pub notices: broadcast::Receiver<Arc<Notice>>,
}

impl SessionHub {
    pub fn new(consensus: Consensus<DirectorState>) -> Self {
        Self { consensus, channels: Mutex::default() }
    }

    pub fn watch_session(&self, id: SessionId) -> watch::Receiver<Option<Arc<Session>>> {
        self.synchronize_channels(id, |channels| channels.state.subscribe())
    }

    pub fn subscribe_host(&self, id: SessionId, host: HostId) -> SessionSubscription {
        self.synchronize_channels(id, |channels| {
            channels.wakeups.retain(|_, wakeup| !wakeup.is_closed());
            SessionSubscription {
                state: channels.state.subscribe(),
                wakeup: channels.wakeups.entry(host).or_default().subscribe(),
                notices: channels.notices.subscribe(),
            }
        })
    }

    /// Publishes and returns the current local state of a session.
    pub fn publish_session(&self, id: SessionId) -> Option<Arc<Session>> {
        self.synchronize_channels(id, |channels| channels.state.borrow().clone())
    }

    pub fn list_sessions(&self) -> Vec<SessionId> {
        self.channels.lock().keys().copied().collect()
    }

    pub fn publish_notice(&self, notice: Notice) {
        let notice = Arc::new(notice);
        let send_notice = |channels: &SessionChannels| _ = channels.notices.send(notice.clone());
        let channels = self.channels.lock();
        match notice.get_session() {
            Some(id) => channels.get(&id).into_iter().for_each(send_notice),
            None => channels.values().for_each(send_notice),
        }
    }

    /// Publishes the session's current state, then calls `access`. An ended session keeps no channels.
    fn synchronize_channels<T>(
        &self,
        id: SessionId,
        access: impl FnOnce(&mut SessionChannels) -> T,
    ) -> T {
        let mut all_channels = self.channels.lock();
        let session = self.consensus.read_local(|state| state.get_session(id).cloned());
        let has_ended = session.is_none();
        let channels = all_channels.entry(id).or_insert_with(|| SessionChannels {
            wakeups: HashMap::new(),
            state: watch::Sender::new(None),
            notices: broadcast::Sender::new(NOTICE_QUEUE_CAPACITY),
        });
        channels.publish_state(session);
        let result = access(channels);
        if has_ended {
            all_channels.remove(&id);
        }
        result
    }
}

impl SessionChannels {
    fn publish_state(&self, session: Option<Arc<Session>>) {
        if self.state.borrow().as_ref().map(Arc::as_ptr) == session.as_ref().map(Arc::as_ptr) {
            return;
        }
        let previous = self.state.send_replace(session.clone());
        let wake_host = |wakeup: &watch::Sender<()>| wakeup.send_replace(());
        match session.zip(previous).and_then(|(new, old)| new.list_concerned_hosts(&old)) {
            Some(hosts) => hosts.iter().filter_map(|id| self.wakeups.get(id)).for_each(wake_host),
            None => self.wakeups.values().for_each(wake_host),
        }
    }
}
