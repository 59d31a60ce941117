//! Request and response bodies of the HTTP APIs. These types are for JSON only.

mod edit;
mod event;
mod host;
mod incident;
mod manifest;
mod plan;
mod problem;
mod recording;
mod relay;
mod session;
mod status;

pub use edit::*;
pub use event::*;
pub use host::*;
pub use incident::*;
pub use manifest::*;
pub use plan::*;
pub use problem::*;
pub use recording::*;
pub use relay::*;
pub use session::*;
pub use status::*;
