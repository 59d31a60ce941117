//! Decides what each picture hides. A picture that hides more than the previous one must be a
//! keyframe, because at a coarse quantizer a predicted picture keeps dark content that it should
//! replace. So that a moving mask does not need one for each step, it also hides a margin on the
//! sides toward which it moves.

use std::collections::HashMap;

use trackmesh_protocol::layout::Region;
use trackmesh_protocol::stage::{PictureSize, StageJob};
use trackmesh_protocol::time::SessionTimestamp;

use crate::hidden_area::HiddenArea;

/// A margin is the distance that its side moves in this time, and decays with this time constant.
const LOOKAHEAD_S: f64 = 1.0;
/// As a fraction of the picture's width or height.
const MAX_MARGIN: f64 = 1.0 / 6.0;
/// A mask that has not moved for this long is still, and loses its margins.
const MOVE_TIMEOUT_S: f64 = 0.5;
/// In one step, each side moves by less than this multiple of the mask's width or height.
const MAX_STEP_RATIO: f64 = 1.5;
/// With more new masks in one picture, none counts as moved. That bounds the search for predecessors.
const MAX_MOVED_COUNT: usize = 64;

/// The negated left and top, and the right and bottom of a region. A greater value hides more.
type Edges = [f64; 4];

fn list_edges(region: &Region) -> Edges {
    [-region.x, -region.y, region.x + region.width, region.y + region.height]
}

#[derive(Clone, Copy)]
struct TrackedMask {
    edges: Edges,
    appeared_at: SessionTimestamp,
    /// Whether it has followed another mask within `MOVE_TIMEOUT_S`.
    has_moved: bool,
    margins: Edges,
    /// Contains `edges`, and is within `margins` of them.
    hidden_edges: Edges,
}

impl TrackedMask {
    fn compute_age_s(&self, timestamp: SessionTimestamp) -> f64 {
        timestamp.0.saturating_sub(self.appeared_at.0).max(1) as f64 / 1e6
    }

    fn compute_distance(&self, edges: Edges) -> f64 {
        self.edges.iter().zip(edges).map(|(own, other)| (own - other).abs()).sum()
    }

    /// Returns the mask at `edges`, which succeeds the nearest recent one of `previous` within a step.
    fn from_move(previous: &[Self], edges: Edges, timestamp: SessionTimestamp) -> Self {
        let candidates = previous.iter().filter(|other| {
            other.compute_age_s(timestamp) < MOVE_TIMEOUT_S
                && (0..4).all(|side| {
                    let length = (edges[side] + edges[side ^ 2])
                        .min(other.edges[side] + other.edges[side ^ 2]);
                    (edges[side] - other.edges[side]).abs() < MAX_STEP_RATIO * length
                })
        });
        let predecessor = candidates
            .min_by(|a, b| a.compute_distance(edges).total_cmp(&b.compute_distance(edges)));
        let has_moved = predecessor.is_some();
        let mut mask = Self {
            edges,
            appeared_at: timestamp,
            has_moved,
            margins: [0.0; 4],
            hidden_edges: edges,
        };
        // One step may be a correction, or another mask.
        if let Some(predecessor) = predecessor.filter(|predecessor| predecessor.has_moved) {
            let step_count = LOOKAHEAD_S / predecessor.compute_age_s(timestamp);
            for (side, edge) in edges.into_iter().enumerate() {
                let margin = ((edge - predecessor.edges[side]) * step_count)
                    .max(predecessor.margins[side] * (1.0 - 1.0 / step_count))
                    .min(MAX_MARGIN);
                mask.margins[side] = margin;
                mask.hidden_edges[side] = predecessor.hidden_edges[side].clamp(edge, edge + margin);
            }
        }
        mask
    }

    fn get_hidden_region(&self) -> Region {
        let [left, top, right, bottom] = self.hidden_edges;
        Region { x: -left, y: -top, width: left + right, height: top + bottom }
    }
}

#[derive(Default)]
pub struct MaskTracker {
    /// Of the latest picture, like the other fields.
    masks: Vec<TrackedMask>,
    hidden_area: HiddenArea,
    /// A rotation moves the content under the masks, and a size changes their samples.
    geometry: Option<(PictureSize, u8)>,
}

impl MaskTracker {
    pub fn get_hidden_area(&self) -> &HiddenArea {
        &self.hidden_area
    }

    /// Takes the pictures in presentation order. Returns whether this one hides more.
    pub fn record_picture(&mut self, job: &StageJob, size: PictureSize) -> bool {
        if self.geometry.replace((size, job.quarter_turns)) != Some((size, job.quarter_turns)) {
            self.hidden_area = HiddenArea::default();
        }
        self.update_masks(job);
        let compute_area = |masks: &[TrackedMask]| {
            let regions = Vec::from_iter(masks.iter().map(TrackedMask::get_hidden_region));
            HiddenArea::new(size, &regions, &job.crops)
        };
        let mut area = compute_area(&self.masks);
        let hides_more = !self.hidden_area.contains(&area);
        if hides_more {
            // One keyframe renews the margins of all masks.
            for mask in &mut self.masks {
                mask.hidden_edges = std::array::from_fn(|it| mask.edges[it] + mask.margins[it]);
            }
            area = compute_area(&self.masks);
        }
        self.hidden_area = area;
        hides_more
    }

    fn update_masks(&mut self, job: &StageJob) {
        let previous = std::mem::take(&mut self.masks);
        let by_edges: HashMap<_, _> =
            previous.iter().map(|mask| (mask.edges.map(f64::to_bits), *mask)).collect();
        let mut new_edges = Vec::new();
        for edges in job.masks.iter().map(list_edges) {
            match by_edges.get(&edges.map(f64::to_bits)) {
                Some(mask) if mask.compute_age_s(job.timestamp) < MOVE_TIMEOUT_S => {
                    self.masks.push(*mask);
                }
                Some(mask) => {
                    self.masks.push(TrackedMask {
                        margins: [0.0; 4],
                        hidden_edges: edges,
                        ..*mask
                    });
                }
                None => new_edges.push(edges),
            }
        }
        let candidates = if new_edges.len() <= MAX_MOVED_COUNT { &previous[..] } else { &[] };
        let track_mask = |edges| TrackedMask::from_move(candidates, edges, job.timestamp);
        self.masks.extend(new_edges.into_iter().map(track_mask));
    }
}
