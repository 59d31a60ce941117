//! How a host composes its broadcast from tracks.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A rectangle in fractions of a picture, from its top left corner.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Region {
    pub x: f64,
    pub y: f64,
    pub width: f64,
    pub height: f64,
}

impl Default for Region {
    /// The whole picture.
    fn default() -> Self {
        Self { x: 0.0, y: 0.0, width: 1.0, height: 1.0 }
    }
}

/// One host's composition.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct Layout {
    /// Drawn in order, so the last slot is on top.
    pub slots: Vec<Slot>,
    /// `#rrggbb`; transparent if absent.
    pub background: Option<String>,
}

/// One picture of a layout.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Slot {
    /// Unique in its layout, and stable when the source changes.
    pub name: String,
    /// The video track to draw, as `HOST/TRACK`; the slot is empty if absent.
    #[serde(default)]
    pub source: Option<String>,
    /// Position in the composed picture.
    #[serde(default)]
    pub region: Region,
    /// The part of the source to draw.
    #[serde(default)]
    pub crop: Option<Region>,
    #[serde(default)]
    pub chroma_key: Option<ChromaKey>,
    #[serde(default)]
    pub label: Option<String>,
}

/// Makes pixels near one color transparent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ChromaKey {
    /// `#rrggbb`.
    pub color: String,
    /// Chroma distance, from 0 to 1, below which a pixel is transparent.
    pub tolerance: f64,
}
