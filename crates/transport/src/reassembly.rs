//! Reassembles `Control` messages from their fragments.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::frame::Fragment;

/// The oldest incomplete message is discarded beyond this count.
const MAX_INCOMPLETE_MESSAGES: usize = 64;

#[derive(Default)]
pub struct Reassembler {
    /// Keyed by message ID and fragment count.
    messages: BTreeMap<(u32, u8), Vec<Option<Vec<u8>>>>,
}

impl Reassembler {
    /// Returns the whole message if `fragment` completes it.
    pub fn insert_fragment(&mut self, fragment: Fragment, body: &[u8]) -> Option<Bytes> {
        if fragment.count == 1 {
            return Some(Bytes::copy_from_slice(body));
        }
        let key = (fragment.message_id, fragment.count);
        let parts = self.messages.entry(key).or_insert_with(|| vec![None; fragment.count.into()]);
        parts[usize::from(fragment.index)] = Some(body.to_vec());
        if parts.iter().all(Option::is_some) {
            return Some(self.messages.remove(&key)?.into_iter().flatten().flatten().collect());
        }
        if self.messages.len() > MAX_INCOMPLETE_MESSAGES {
            self.messages.pop_first();
        }
        None
    }
}
