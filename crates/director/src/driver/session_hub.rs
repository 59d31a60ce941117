//! Wakes the connections and readers of a session, and no others, when it changes.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{broadcast, watch};
use trackmesh_director_core::{DirectorState, Notice, Session, SessionId};

use crate::consensus::Consensus;

/// A connection that lags by more loses notices, which the leader repeats.
const NOTICE_QUEUE_CAPACITY: usize = 128;

pub(super) struct SessionHub {
    consensus: Consensus<DirectorState>,
    /// The state is read under this lock, so that no channel receives an older session.
    channels: Mutex<HashMap<SessionId, SessionChannels>>,
}

#[derive(Clone)]
struct SessionChannels {
    state: watch::Sender<Option<Arc<Session>>>,
    notices: broadcast::Sender<Arc<Notice>>,
}

pub(super) struct SessionSubscription {
    pub state: watch::Receiver<Option<Arc<Session>>>,
    pub notices: broadcast::Receiver<Arc<Notice>>,
}

impl SessionHub {
    pub fn new(consensus: Consensus<DirectorState>) -> Self {
        Self { consensus, channels: Mutex::default() }
    }

    pub fn subscribe(&self, id: SessionId) -> SessionSubscription {
        let channels = self.synchronize_channels(id);
        SessionSubscription {
            state: channels.state.subscribe(),
            notices: channels.notices.subscribe(),
        }
    }

    /// Publishes and returns the current local state of a session.
    pub fn publish_session(&self, id: SessionId) -> Option<Arc<Session>> {
        self.synchronize_channels(id).state.borrow().clone()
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

    fn synchronize_channels(&self, id: SessionId) -> SessionChannels {
        let mut all_channels = self.channels.lock();
        let session = self.consensus.read_local(|state| state.get_session(id).cloned());
        let create_channels = || SessionChannels {
            state: watch::Sender::new(None),
            notices: broadcast::Sender::new(NOTICE_QUEUE_CAPACITY),
        };
        let channels = all_channels.entry(id).or_insert_with(create_channels).clone();
        if session.is_none() {
            all_channels.remove(&id);
        }
        channels.state.send_if_modified(|current| {
            let is_modified =
                current.as_ref().map(Arc::as_ptr) != session.as_ref().map(Arc::as_ptr);
            *current = session;
            is_modified
        });
        channels
    }
}
