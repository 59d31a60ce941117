//! Numeric identifiers. Each is scoped to one session and never reused within it.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

macro_rules! define_id {
    ($(#[$documentation:meta])* $name:ident($representation:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize, ToSchema, derive_more::Display)]
        #[serde(transparent)]
        pub struct $name(pub $representation);
    };
}

define_id!(
    /// Identifies a host.
    HostId(u32)
);
define_id!(
    /// Identifies a track.
    TrackId(u32)
);
define_id!(
    /// Identifies a route. A later route of the session has a greater value.
    RouteId(u32)
);
define_id!(
    /// Identifies an edit command, in commit order.
    EditId(u64)
);
define_id!(
    /// Counts the joins of one host, from 1. A greater value fences all smaller ones.
    Incarnation(u32)
);

/// One rendition of a track: the unit that has a forwarding tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct StreamId {
    pub track: TrackId,
    /// 0 is the full-quality encoding; `n` is `Track::renditions[n - 1]`.
    pub rendition: u8,
}

impl StreamId {
    /// Returns the full-quality stream of `track`.
    pub fn primary(track: TrackId) -> Self {
        Self { track, rendition: 0 }
    }
}
