//! Request and response bodies of the HTTP APIs. These types are for JSON only.

mod edit;
mod event;
mod host;
mod manifest;
mod plan;
mod problem;
mod session;
mod status;

pub use edit::*;
pub use event::*;
pub use host::*;
pub use manifest::*;
pub use plan::*;
pub use problem::*;
pub use session::*;
pub use status::*;
