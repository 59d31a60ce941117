//! Identifiers, manifest, routes, edits and versioned wire formats.

pub mod api;
pub mod change;
pub mod codec;
pub mod control;
pub mod edit;
pub mod frame;
#[cfg(feature = "axum")]
pub mod http;
pub mod ids;
pub mod invitation;
pub mod keys;
pub mod keyword;
pub mod layout;
pub mod limits;
pub mod manifest;
pub mod measurement;
pub mod name;
pub mod operation;
pub mod parse_error;
pub mod plan;
pub mod proxy;
pub mod route;
pub mod small_map;
pub mod time;
pub mod units;
pub mod validation;
