//! Typed clients of the director and host APIs.

mod director;
mod error;
mod failover;
mod host;
mod http;

pub use director::DirectorClient;
pub use error::ClientError;
pub use host::{FrameReader, FrameWriter, HostClient, PublisherFeedback};
pub use http::EventStream;
