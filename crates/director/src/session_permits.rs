//! Lets each session have one run of some work at a time, so that it waits only for itself.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use trackmesh_director_core::SessionId;

#[derive(Default)]
pub(crate) struct SessionPermits(Mutex<HashMap<SessionId, Weak<tokio::sync::Mutex<()>>>>);

impl SessionPermits {
    pub async fn acquire_permit(&self, session: SessionId) -> OwnedMutexGuard<()> {
        let lock = {
            let mut locks = self.0.lock();
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&session).and_then(Weak::upgrade).unwrap_or_default();
            locks.insert(session, Arc::downgrade(&lock));
            lock
        };
        lock.lock_owned().await
    }
}
