//! Generates the hosts' layouts, and derives the size of each slot from a manifest.

use std::collections::BTreeMap;

use anyhow::Result;
use rand::seq::SliceRandom;
use trackmesh_checker::{PictureSize, Subscription};
use trackmesh_protocol::layout::{Layout, Region, Slot};
use trackmesh_protocol::manifest::Manifest;
use trackmesh_protocol::operation::Operation;
use trackmesh_protocol::validation::validate_range;

use super::SlotGroup;
use crate::random::Random;
use crate::workload::Session;

/// The size of the composed picture of a generated layout.
const CANVAS: PictureSize = PictureSize { width: 1920, height: 1080 };

pub(super) struct LayoutGenerator {
    regions: Vec<Region>,
    /// By host name: the track that each slot draws.
    sources: BTreeMap<String, Vec<Option<String>>>,
    random: Random,
}

impl LayoutGenerator {
    pub fn new(groups: &[SlotGroup], random: Random) -> Result<Self> {
        let mut regions = Vec::new();
        for &SlotGroup { width, height, count } in groups {
            validate_range("slots.width", width, 1..=CANVAS.width)?;
            validate_range("slots.height", height, 1..=CANVAS.height)?;
            let (column_count, row_count) = (CANVAS.width / width, CANVAS.height / height);
            let width = f64::from(width) / f64::from(CANVAS.width);
            let height = f64::from(height) / f64::from(CANVAS.height);
            let cells = (0..column_count * row_count).map(|index| Region {
                x: f64::from(index % column_count) * width,
                y: f64::from(index / column_count) * height,
                width,
                height,
            });
            // Each group fills the free cells of a grid of its own size, and then covers others.
            let is_free = |cell: &Region| !regions.iter().any(|region| overlaps(region, cell));
            let free_cells = cells.clone().filter(is_free);
            let group = Vec::from_iter(free_cells.chain(cells.cycle()).take(count.into()));
            regions.extend(group);
        }
        Ok(Self { regions, sources: BTreeMap::new(), random })
    }

    /// Returns the operation that makes `host` draw `tracks`, if there are slots. A track that it
    /// already draws keeps its slot, unless `swaps_slots`.
    pub fn update_layout(
        &mut self,
        host: String,
        mut tracks: Vec<String>,
        swaps_slots: bool,
    ) -> Option<Operation> {
        if self.regions.is_empty() {
            return None;
        }
        let sources = self.sources.entry(host.clone()).or_default();
        sources.resize(self.regions.len(), None);
        for source in sources.iter_mut() {
            source.take_if(|track| swaps_slots || !tracks.contains(track));
        }
        tracks.retain(|track| !sources.iter().flatten().any(|drawn| drawn == track));
        tracks.shuffle(&mut self.random);
        let empty_slots = sources.iter_mut().filter(|source| source.is_none());
        empty_slots.for_each(|source| *source = tracks.pop());
        let slots =
            sources.iter().zip(&self.regions).enumerate().map(|(index, (source, region))| {
                let (name, source, label) =
                    (format!("slot-{index}"), source.clone(), source.clone());
                Slot { name, source, region: *region, crop: None, chroma_key: None, label }
            });
        Some(Operation::SetLayout {
            host,
            layout: Layout { slots: slots.collect(), ..Layout::default() },
        })
    }
}

/// Regions that share only an edge do not overlap, whatever the rounding.
fn overlaps(first: &Region, second: &Region) -> bool {
    let tolerance = 0.5 / f64::from(CANVAS.width);
    (first.x + first.width).min(second.x + second.width) - first.x.max(second.x) > tolerance
        && (first.y + first.height).min(second.y + second.height) - first.y.max(second.y)
            > tolerance
}

/// Returns the size of the largest slot in which each host draws each track.
pub(super) fn list_slot_sizes(
    session: &Session,
    manifest: &Manifest,
) -> BTreeMap<Subscription, PictureSize> {
    let mut sizes = BTreeMap::new();
    for host in manifest.hosts.values() {
        let canvas = host.layout.get_canvas_size();
        for Slot { source, region, .. } in &host.layout.slots {
            let track = source.as_deref();
            let subscription = track.and_then(|track| session.find_subscription(&host.name, track));
            let Some(subscription) = subscription else { continue };
            let size = PictureSize {
                width: (region.width * f64::from(canvas.width)).round() as u16,
                height: (region.height * f64::from(canvas.height)).round() as u16,
            };
            let largest = sizes.entry(subscription).or_insert(size);
            *largest = size.max(*largest);
        }
    }
    sizes
}
