//! Pictures in planar YUV 4:2:0, and the operations on their pixels.

use trackmesh_protocol::stage::PictureSize;

use crate::hidden_area::HiddenArea;

/// By plane, how many luma pixels one sample spans in each direction.
pub const SUBSAMPLING: [u32; 3] = [1, 2, 2];
const NEUTRAL_CHROMA: u8 = 128;

/// Returns the width and the height of a plane in samples.
pub fn compute_plane_size(size: PictureSize, plane_index: usize) -> [usize; 2] {
    [size.width, size.height].map(|pixels| (pixels / SUBSAMPLING[plane_index]) as usize)
}

/// The width and the height are even, and each plane holds at least its rows.
#[derive(Clone, Copy)]
pub struct PictureView<'a> {
    pub size: PictureSize,
    pub planes: [&'a [u8]; 3],
    /// By plane, the distance in bytes between the starts of two rows.
    pub strides: [usize; 3],
}

impl<'a> PictureView<'a> {
    /// Returns the part with `size` whose top left pixel is `origin`.
    pub fn crop(self, origin: [u32; 2], size: PictureSize) -> Self {
        let planes = std::array::from_fn(|index| {
            let [column, row] = origin.map(|pixels| (pixels / SUBSAMPLING[index]) as usize);
            &self.planes[index][row * self.strides[index] + column..]
        });
        Self { size, planes, ..self }
    }

    pub fn get_row(self, plane_index: usize, row_index: usize) -> &'a [u8] {
        let [width, _] = compute_plane_size(self.size, plane_index);
        &self.planes[plane_index][row_index * self.strides[plane_index]..][..width]
    }

    pub fn iter_rows(self, plane_index: usize) -> impl DoubleEndedIterator<Item = &'a [u8]> {
        let [_, height] = compute_plane_size(self.size, plane_index);
        (0..height).map(move |row_index| self.get_row(plane_index, row_index))
    }
}

/// Rows have no padding. The operations that replace a picture reuse its allocations.
pub struct Picture {
    pub size: PictureSize,
    pub planes: [Vec<u8>; 3],
}

impl Default for Picture {
    fn default() -> Self {
        Self { size: PictureSize { width: 0, height: 0 }, planes: Default::default() }
    }
}

impl Picture {
    pub fn get_view(&self) -> PictureView<'_> {
        PictureView {
            size: self.size,
            planes: self.planes.each_ref().map(Vec::as_slice),
            strides: [0, 1, 2].map(|index| compute_plane_size(self.size, index)[0]),
        }
    }

    /// Replaces the picture with `source`, turned clockwise.
    pub fn copy_from(&mut self, source: PictureView, quarter_turns: u8) {
        let PictureSize { width, height } = source.size;
        let is_sideways = quarter_turns & 1 != 0;
        self.size =
            if is_sideways { PictureSize { width: height, height: width } } else { source.size };
        for (index, plane) in self.planes.iter_mut().enumerate() {
            plane.clear();
            if is_sideways {
                let rows = Vec::from_iter(source.iter_rows(index).rev());
                for column in 0..compute_plane_size(source.size, index)[0] {
                    plane.extend(rows.iter().map(|row| row[column]));
                }
            } else {
                source.iter_rows(index).for_each(|row| plane.extend_from_slice(row));
            }
            if quarter_turns & 2 != 0 {
                plane.reverse();
            }
        }
    }

    pub fn fill_black(&mut self, area: &HiddenArea, black_luma: u8) {
        let values = [black_luma, NEUTRAL_CHROMA, NEUTRAL_CHROMA];
        for ((plane, value), factor) in self.planes.iter_mut().zip(values).zip(SUBSAMPLING) {
            let scale = (2 / factor) as usize;
            let area_rows = area.rows.iter().flat_map(|spans| std::iter::repeat_n(spans, scale));
            for (row, spans) in plane.chunks_mut((self.size.width / factor) as usize).zip(area_rows)
            {
                spans.iter().for_each(|span| row[span.start * scale..span.end * scale].fill(value));
            }
        }
    }

    /// Replaces each square of `block_size` luma pixels, which must be even, with its mean.
    pub fn average_blocks(&mut self, block_size: usize) {
        for (index, plane) in self.planes.iter_mut().enumerate() {
            let [width, _] = compute_plane_size(self.size, index);
            let side = block_size / SUBSAMPLING[index] as usize;
            for rows in plane.chunks_mut(width * side) {
                for start in (0..width).step_by(side) {
                    let columns = start..(start + side).min(width);
                    let samples = rows.chunks(width).flat_map(|row| &row[columns.clone()]);
                    let sum: usize = samples.map(|sample| usize::from(*sample)).sum();
                    let mean = (sum / (rows.len() / width * columns.len())) as u8;
                    rows.chunks_mut(width).for_each(|row| row[columns.clone()].fill(mean));
                }
            }
        }
    }
}
