//! How a host composes its broadcast from tracks.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

use crate::stage::PictureSize;

const DEFAULT_CANVAS_SIZE: PictureSize = PictureSize { width: 1920, height: 1080 };

/// A rectangle in fractions of a picture, from its top left corner.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Region {
    pub x: f64,
    pub y: f64,
    pub width: f64,
    pub height: f64,
}

impl Region {
    pub fn get_area(&self) -> f64 {
        self.width * self.height
    }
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
    /// The size of the composed picture; 1920x1080 if absent. Also read from text such as "1280x720".
    // The wire form can omit only the last field. Stored digests of requests depend on that form.
    #[serde(skip_serializing_if = "Option::is_none", deserialize_with = "deserialize_canvas_size")]
    pub canvas_size: Option<PictureSize>,
}

impl Layout {
    pub fn get_canvas_size(&self) -> PictureSize {
        self.canvas_size.unwrap_or(DEFAULT_CANVAS_SIZE)
    }

    /// Returns the canvas pixels of the largest slot that draws `track`.
    pub fn find_slot_area(&self, track: &str) -> Option<f64> {
        self.iter_slot_areas(track).map(|(_, area)| area).reduce(f64::max)
    }

    /// Returns the pixels that the uncropped pictures of `track` need so that no slot enlarges them,
    /// whatever their aspect ratio.
    /// `crop_share` is the share of the picture that the track's `crop` edits leave.
    pub fn find_source_area(&self, track: &str, crop_share: f64) -> Option<f64> {
        let get_share = |slot: &Slot| slot.crop.unwrap_or_default().get_area().min(crop_share);
        self.iter_slot_areas(track).map(|(slot, area)| area / get_share(slot)).reduce(f64::max)
    }

    fn iter_slot_areas(&self, track: &str) -> impl Iterator<Item = (&Slot, f64)> {
        let PictureSize { width, height } = self.get_canvas_size();
        let canvas_area = f64::from(width) * f64::from(height);
        let slots = self.slots.iter().filter(move |slot| slot.source.as_deref() == Some(track));
        slots.map(move |slot| (slot, slot.region.get_area() * canvas_area))
    }
}

/// Reads a size, or text such as "1280x720".
pub fn deserialize_canvas_size<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<PictureSize>, D::Error> {
    match Value::deserialize(deserializer)? {
        Value::String(text) => parse_size("canvas_size", &text).map(Some).map_err(D::Error::custom),
        value => serde_json::from_value(value).map_err(D::Error::custom),
    }
}

/// Parses `WIDTHxHEIGHT`. The error names `parameter`.
pub fn parse_size(parameter: &str, text: &str) -> Result<PictureSize, String> {
    let size = text.split_once(['x', 'X', '×']).and_then(|(width, height)| {
        Some(PictureSize { width: width.trim().parse().ok()?, height: height.trim().parse().ok()? })
    });
    size.ok_or_else(|| format!("{parameter}={text:?} must be in pixels, such as \"640x360\""))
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
