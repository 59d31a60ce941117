//! Director replica: Raft, storage and the HTTP API.

pub mod api;
pub mod backup;
pub mod consensus;
pub mod driver;
pub mod group;
pub mod operator;
pub mod server;
