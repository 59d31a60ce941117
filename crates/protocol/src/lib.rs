//! Identifiers, manifest, routes, edits and versioned wire formats.

pub mod codec;
pub mod control;
pub mod edit;
pub mod frame;
pub mod ids;
pub mod keys;
pub mod layout;
pub mod limits;
pub mod manifest;
pub mod measurement;
pub mod operation;
pub mod plan;
pub mod route;
pub mod time;
