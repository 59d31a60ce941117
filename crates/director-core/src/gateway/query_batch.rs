//! Combines the edit queries for one host, whose uplink pays for each message and each answer.
//!
//! As in Nagle's algorithm, queries wait only while the host has not answered the previous ones.

use std::collections::BTreeMap;

use trackmesh_protocol::control::{DirectorMessage, EditQuery};
use trackmesh_protocol::ids::EditId;

/// Further queries are dropped, and the leader repeats them.
const MAX_UNSENT_QUERIES: usize = 1024;
const MAX_QUERIES_PER_MESSAGE: usize = 64;

#[derive(Debug, Default)]
pub(super) struct QueryBatch {
    queries: BTreeMap<EditId, EditQuery>,
    /// A query has been sent, and the host has sent nothing since.
    pub awaits_host: bool,
}

impl QueryBatch {
    pub fn push_query(&mut self, query: EditQuery) {
        if self.queries.len() < MAX_UNSENT_QUERIES {
            self.queries.insert(query.edit.id, query);
        }
    }

    /// Returns whether a query waits at most for its revision.
    pub fn is_due(&self) -> bool {
        !self.awaits_host && !self.queries.is_empty()
    }

    /// Takes the due queries whose revision is at most `sent_revision`.
    pub fn take_message(&mut self, sent_revision: u64) -> Option<DirectorMessage> {
        if !self.is_due() {
            return None;
        }
        let ready = self.queries.extract_if(.., |_, query| query.revision <= sent_revision);
        let queries = Vec::from_iter(ready.take(MAX_QUERIES_PER_MESSAGE).map(|(_, query)| query));
        // The rest of a longer batch follows at once.
        self.awaits_host = (1..MAX_QUERIES_PER_MESSAGE).contains(&queries.len());
        (!queries.is_empty()).then_some(DirectorMessage::EditQueries(queries))
    }
}
