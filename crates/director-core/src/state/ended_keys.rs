//! Remembers the idempotency keys of ended sessions, so that no retry applies to a later session of
//! the same name. See `journal/api-retries.md`.

use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use trackmesh_protocol::time::SessionTimestamp;

use super::SessionId;
use super::idempotency::Digest;

/// About 19 MB of a snapshot. The latest session's keys are retained at any count.
const MAX_KEY_COUNT: usize = 1 << 21;
const MAX_SESSION_COUNT: usize = 1 << 16;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct EndedKeys {
    /// The first 64 bits of each key's digest, by the digest of the folded session name and the end.
    by_name: OrdMap<(Digest, SessionEnd), OrdSet<u64>>,
    names: OrdMap<SessionEnd, Digest>,
    key_count: usize,
}

type SessionEnd = (SessionTimestamp, SessionId);

impl EndedKeys {
    pub fn insert_keys(&mut self, name: Digest, end: SessionEnd, keys: OrdSet<u64>) {
        self.key_count += keys.len();
        while (self.key_count > MAX_KEY_COUNT || self.names.len() >= MAX_SESSION_COUNT)
            && let Some(&(oldest_end, oldest_name)) = self.names.get_min()
        {
            self.names.remove(&oldest_end);
            let removed = self.by_name.remove(&(oldest_name, oldest_end));
            self.key_count -= removed.map_or(0, |keys| keys.len());
        }
        self.names.insert(end, name);
        self.by_name.insert((name, end), keys);
    }

    /// Returns whether a session with `name` that ended before `time` had `key`.
    pub fn contains_key(&self, name: Digest, time: SessionTimestamp, key: u64) -> bool {
        let ends = (name, SessionEnd::default())..(name, (time, SessionId(0)));
        self.by_name.range(ends).any(|(_, keys)| keys.contains(&key))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_oldest_sessions_are_evicted_at_the_limit() {
        let keys = OrdSet::from_iter(0..MAX_KEY_COUNT as u64 / 64);
        let mut ended = EndedKeys::default();
        for index in 0..66 {
            ended.insert_keys([index; 2], (SessionTimestamp(index), SessionId(0)), keys.clone());
        }
        let is_evicted = |index: &u64| !ended.contains_key([*index; 2], SessionTimestamp(100), 7);
        assert_eq!(Vec::from_iter((0..66).filter(is_evicted)), [0, 1]);
    }
}
