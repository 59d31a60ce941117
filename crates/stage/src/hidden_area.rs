//! The union of the regions that edits hide in a picture. Its cost grows with the sum of the region
//! count and the picture's area, not with their product.

use std::ops::Range;

use trackmesh_protocol::layout::Region;
use trackmesh_protocol::stage::PictureSize;

/// In samples. An edge this close to a sample boundary is on it.
const ROUNDING_ERROR: f64 = 1e-6;

/// Coordinates count chroma samples.
#[derive(Clone, Default)]
pub struct HiddenArea {
    /// The hidden columns of each row, ascending and not adjacent. Empty without regions.
    pub rows: Vec<Vec<Range<usize>>>,
}

impl HiddenArea {
    /// Covers each sample that overlaps one of `masks` or the outside of one of `crops`.
    pub fn new(size: PictureSize, masks: &[Region], crops: &[Region]) -> Self {
        if masks.is_empty() && crops.is_empty() {
            return Self::default();
        }
        let (mut left, mut top, mut right, mut bottom) = (0_f64, 0_f64, 1_f64, 1_f64);
        for crop in crops {
            (left, right) = (left.max(crop.x), right.min(crop.x + crop.width));
            (top, bottom) = (top.max(crop.y), bottom.min(crop.y + crop.height));
        }
        let outside = [
            [0.0..left, 0.0..1.0],
            [right..1.0, 0.0..1.0],
            [0.0..1.0, 0.0..top],
            [0.0..1.0, bottom..1.0],
        ];
        let inside =
            masks.iter().map(|mask| [mask.x..mask.x + mask.width, mask.y..mask.y + mask.height]);
        let [width, height] = [size.width, size.height].map(|pixels| pixels as usize / 2);
        // By row, the columns of the regions that start (1) or end (-1) there.
        let mut edges = vec![Vec::new(); height + 1];
        for [columns, rows] in inside.chain(outside) {
            let (columns, rows) =
                (find_covering_samples(columns, width), find_covering_samples(rows, height));
            edges[rows.start].push((columns.clone(), 1));
            edges[rows.end].push((columns, -1));
        }
        let (mut differences, mut spans) = (vec![0; width + 1], Vec::new());
        let rows = edges[..height].iter().map(|edges| {
            for (columns, change) in edges {
                differences[columns.start] += change;
                differences[columns.end] -= change;
            }
            if !edges.is_empty() {
                spans = find_spans(&differences);
            }
            spans.clone()
        });
        Self { rows: rows.collect() }
    }

    pub fn contains(&self, other: &Self) -> bool {
        other.rows.iter().enumerate().all(|(index, other_spans)| {
            let spans = self.rows.get(index).map_or(&[][..], Vec::as_slice);
            other_spans.iter().all(|other| {
                let position = spans.partition_point(|span| span.end < other.end);
                spans.get(position).is_some_and(|span| span.start <= other.start)
            })
        })
    }
}

/// `differences` has, by column, how many more regions cover it than the column before it.
fn find_spans(differences: &[i32]) -> Vec<Range<usize>> {
    let (mut spans, mut region_count, mut start) = (Vec::new(), 0, 0);
    for (column, difference) in differences.iter().enumerate().filter(|(_, it)| **it != 0) {
        if region_count == 0 {
            start = column;
        }
        region_count += difference;
        if region_count == 0 {
            spans.push(start..column);
        }
    }
    spans
}

/// Rounds `fractions` of `sample_count` outward.
fn find_covering_samples(fractions: Range<f64>, sample_count: usize) -> Range<usize> {
    if fractions.is_empty() {
        return 0..0;
    }
    let to_samples = |fraction: f64| fraction.clamp(0.0, 1.0) * sample_count as f64;
    let first = (to_samples(fractions.start) + ROUNDING_ERROR).floor() as usize;
    let end = (to_samples(fractions.end) - ROUNDING_ERROR).ceil() as usize;
    first..end.max(first)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thousands_of_masks_hide_each_of_their_samples_exactly_once() {
        let corners = Vec::from_iter((0..32_768).map(|index| (index * 7 % 45, index * 11 % 25)));
        let masks = Vec::from_iter(corners.iter().map(|&(column, row)| Region {
            x: column as f64 / 50.0,
            y: row as f64 / 30.0,
            width: 3.0 / 50.0,
            height: 2.0 / 30.0,
        }));
        let area = HiddenArea::new(PictureSize { width: 100, height: 60 }, &masks, &[]);
        assert_eq!(area.rows.len(), 30);
        for (row, spans) in area.rows.into_iter().enumerate() {
            let expected = (0..50).filter(|column| {
                corners
                    .iter()
                    .any(|&(x, y)| (x..x + 3).contains(column) && (y..y + 2).contains(&row))
            });
            assert_eq!(Vec::from_iter(spans.into_iter().flatten()), Vec::from_iter(expected));
        }
    }
}
