//! Director replica: Raft, storage and the HTTP API.
