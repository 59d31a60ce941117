//! A layout that hosts use by name. Its slots may be grids, and its sources may be seats.

use std::fmt;

use anyhow::{bail, ensure};
use serde::de::value::MapAccessDeserializer;
use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use trackmesh_protocol::layout::{ChromaKey, Layout, Region, Slot, deserialize_canvas_size};
use trackmesh_protocol::limits::{MAX_LABEL_BYTES, MAX_SLOTS_PER_LAYOUT};
use trackmesh_protocol::name::validate_spelling_length;
use trackmesh_protocol::stage::PictureSize;
use trackmesh_protocol::validation::validate_range;

use super::groups::{Groups, get_publisher};
use super::is_default;

/// In a label, the name of the source's host.
pub(super) const HOST_PLACEHOLDER: &str = "{host}";
/// A grid's number of columns gives pictures of this shape the most area.
const TILE_ASPECT_RATIO: f64 = 16.0 / 9.0;
/// A tile's fractions are multiples of the inverse, so that they are short in an export.
const TILE_RESOLUTION: f64 = 1e6;

/// The `layout` of a host.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(untagged)]
pub(super) enum LayoutEntry {
    /// A key of `layouts`.
    Shared(String),
    Own(Layout),
}

// A derived implementation would lose the path and the line of an error.
impl<'de> Deserialize<'de> for LayoutEntry {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct EntryVisitor;
        impl<'de> Visitor<'de> for EntryVisitor {
            type Value = LayoutEntry;

            fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
                formatter.write_str("a table, or a name in [layouts]")
            }

            fn visit_str<E>(self, name: &str) -> Result<LayoutEntry, E> {
                Ok(LayoutEntry::Shared(name.to_owned()))
            }

            fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<LayoutEntry, A::Error> {
                Layout::deserialize(MapAccessDeserializer::new(map)).map(LayoutEntry::Own)
            }
        }
        deserializer.deserialize_any(EntryVisitor)
    }
}

/// See [`Layout`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct SharedLayout {
    pub background: Option<String>,
    #[serde(deserialize_with = "deserialize_canvas_size")]
    pub canvas_size: Option<PictureSize>,
    pub slots: Vec<SharedSlot>,
}

/// See [`Slot`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SharedSlot {
    pub name: String,
    pub source: Option<String>,
    /// In place of `source`, the sources of the slots `NAME-1`, `NAME-2` and so on in `region`.
    pub grid: Option<Vec<String>>,
    pub columns: Option<usize>,
    #[serde(default, skip_serializing_if = "is_default")]
    pub region: Region,
    pub crop: Option<Region>,
    pub chroma_key: Option<ChromaKey>,
    pub label: Option<String>,
}

impl From<Slot> for SharedSlot {
    fn from(Slot { name, source, region, crop, chroma_key, label }: Slot) -> Self {
        Self { name, source, grid: None, columns: None, region, crop, chroma_key, label }
    }
}

impl SharedLayout {
    pub fn expand_slots(&self, groups: &Groups) -> anyhow::Result<Layout> {
        let (background, canvas_size) = (self.background.clone(), self.canvas_size);
        let mut layout = Layout { slots: Vec::new(), background, canvas_size };
        for slot in &self.slots {
            let name = &slot.name;
            // These texts are copied to each tile.
            validate_spelling_length("name", name)?;
            let texts = [
                ("label.length", slot.label.as_ref()),
                ("chroma_key.color.length", slot.chroma_key.as_ref().map(|key| &key.color)),
            ];
            for (parameter, text) in texts {
                let min_bytes = text.map_or(0, |it| it.replace(HOST_PLACEHOLDER, "-").len());
                validate_range(parameter, min_bytes, 0..=MAX_LABEL_BYTES)?;
            }
            let mut sources = Vec::new();
            for source in slot.source.iter().chain(slot.grid.iter().flatten()) {
                sources.extend(groups.list_tracks(source)?);
                let slot_count = layout.slots.len() + sources.len();
                ensure!(
                    slot_count <= MAX_SLOTS_PER_LAYOUT,
                    "slot_count={slot_count} exceeds {MAX_SLOTS_PER_LAYOUT}"
                );
            }
            match (&slot.source, &slot.grid) {
                (Some(_), Some(_)) => bail!("slot={name:?} has both source and grid"),
                (_, Some(_)) => {
                    ensure!(slot.columns != Some(0), "columns=0 of slot={name:?} must be positive");
                    layout.slots.extend(slot.build_tiles(sources, layout.get_canvas_size()));
                }
                _ if slot.columns.is_some() => bail!("slot={name:?} has columns but no grid"),
                (Some(source), _) if sources.len() > 1 => {
                    bail!(describe_many_sources(name, source))
                }
                _ => layout.slots.push(slot.build_slot(name.clone(), sources.pop(), slot.region)),
            }
        }
        Ok(layout)
    }
}

/// Replaces the seats in the sources of a layout that is not shared.
pub(super) fn resolve_seats(layout: &mut Layout, groups: &Groups) -> anyhow::Result<()> {
    for Slot { name, source, .. } in &mut layout.slots {
        if let Some(written) = source {
            let mut sources = groups.list_tracks(written)?;
            ensure!(sources.len() <= 1, describe_many_sources(name, written));
            *source = sources.pop();
        }
    }
    Ok(())
}

fn describe_many_sources(slot: &str, source: &str) -> String {
    format!("source={source:?} of slot={slot:?} has several hosts; use grid = [...] in [layouts]")
}

impl SharedSlot {
    /// Returns equal tiles, row by row. The last row is centered.
    pub fn build_tiles(&self, sources: Vec<String>, canvas_size: PictureSize) -> Vec<Slot> {
        let (count, Region { x, y, width, height }) = (sources.len(), self.region);
        let compute_picture_width = |columns: &usize| {
            let tile_width = f64::from(canvas_size.width) * width / *columns as f64;
            let tile_height =
                f64::from(canvas_size.height) * height / count.div_ceil(*columns) as f64;
            tile_width.min(tile_height * TILE_ASPECT_RATIO).round() as u64
        };
        let columns = self.columns.or((1..=count).max_by_key(compute_picture_width)).unwrap_or(1);
        let (width, height) = (width / columns as f64, height / count.div_ceil(columns) as f64);
        // The summand keeps a product such as 0.29 * 1e6 from losing a whole step.
        let round_down = |value: f64| (value * TILE_RESOLUTION + 1e-6).floor() / TILE_RESOLUTION;
        let build_tile = |(index, source): (usize, String)| {
            let (row, column) = (index / columns, index % columns);
            let empty_count = columns - columns.min(count - row * columns);
            let region = Region {
                x: round_down(x + width * (column as f64 + empty_count as f64 / 2.0)),
                y: round_down(y + height * row as f64),
                width: round_down(width),
                height: round_down(height),
            };
            self.build_slot(format!("{}-{}", self.name, index + 1), Some(source), region)
        };
        sources.into_iter().enumerate().map(build_tile).collect()
    }

    fn build_slot(&self, name: String, source: Option<String>, region: Region) -> Slot {
        let host = source.as_deref().map_or("", get_publisher);
        let label = self.label.as_ref().map(|label| label.replace(HOST_PLACEHOLDER, host));
        Slot { name, source, region, crop: self.crop, chroma_key: self.chroma_key.clone(), label }
    }
}
