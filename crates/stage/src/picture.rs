//! Pictures in planar YUV 4:2:0, and the operations on their pixels.

use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};
use openh264::formats::YUVSource;
use trackmesh_protocol::stage::{PictureSize, StageOutput};

use crate::hidden_area::HiddenArea;

/// The least width and height that OpenH264 encodes.
const MIN_PIXELS: u32 = 16;
/// By plane, how many luma pixels one sample spans in each direction.
pub const SUBSAMPLING: [u32; 3] = [1, 2, 2];
pub const NEUTRAL_CHROMA: u8 = 128;

/// Rows have no padding, and the width and the height are even.
pub struct Picture {
    pub size: PictureSize,
    pub planes: [Vec<u8>; 3],
}

impl Picture {
    pub fn copy_from(source: &impl YUVSource) -> Self {
        let (width, height) = source.dimensions();
        let size = PictureSize { width: width as u32 & !1, height: height as u32 & !1 };
        let (strides, data) =
            (<[_; 3]>::from(source.strides()), [source.y(), source.u(), source.v()]);
        let planes = std::array::from_fn(|index| {
            let [width, height] =
                [size.width, size.height].map(|pixels| (pixels / SUBSAMPLING[index]) as usize);
            let rows = data[index].chunks(strides[index]).take(height);
            Vec::from_iter(rows.map(|row| &row[..width])).concat()
        });
        Self { size, planes }
    }

    /// Turns the picture clockwise.
    pub fn rotate(mut self, quarter_turns: u8) -> Self {
        if quarter_turns & 2 != 0 {
            self.planes.iter_mut().for_each(|plane| plane.reverse());
        }
        if quarter_turns & 1 != 0 {
            for (plane, factor) in self.planes.iter_mut().zip(SUBSAMPLING) {
                let width = (self.size.width / factor) as usize;
                let mut rotated = Vec::with_capacity(plane.len());
                for column in 0..width {
                    rotated.extend(plane.chunks_exact(width).rev().map(|row| row[column]));
                }
                *plane = rotated;
            }
            self.size = PictureSize { width: self.size.height, height: self.size.width };
        }
        self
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

    pub fn compute_output_size(&self, output: &StageOutput) -> PictureSize {
        let PictureSize { width, height } = self.size;
        let max_size = output.max_size.unwrap_or(self.size);
        let fit = (f64::from(max_size.width) / f64::from(width))
            .min(f64::from(max_size.height) / f64::from(height));
        let factor = fit.min(1.0) / f64::from(output.size_divisor.max(1));
        let [width, height] = [width, height]
            .map(|pixels| ((f64::from(pixels) * factor).round() as u32 & !1).max(MIN_PIXELS));
        PictureSize { width, height }
    }

    pub fn scale_to(&self, size: PictureSize, resizer: &mut Resizer) -> anyhow::Result<Self> {
        let options =
            ResizeOptions::new().resize_alg(ResizeAlg::Convolution(FilterType::CatmullRom));
        let mut planes = <[Vec<u8>; 3]>::default();
        for ((plane, source), factor) in planes.iter_mut().zip(&self.planes).zip(SUBSAMPLING) {
            let PictureSize { width, height } = self.size;
            if (width, height) == (2 * size.width, 2 * size.height) {
                *plane = halve_plane(source, (width / factor) as usize);
                continue;
            }
            let source = ImageRef::new(width / factor, height / factor, source, PixelType::U8)?;
            let mut scaled = Image::new(size.width / factor, size.height / factor, PixelType::U8);
            resizer.resize(&source, &mut scaled, &options)?;
            *plane = scaled.into_vec();
        }
        Ok(Self { size, planes })
    }
}

/// Averages each square of 4 samples, which takes a fraction of the time of a convolution.
fn halve_plane(plane: &[u8], width: usize) -> Vec<u8> {
    let add_pair = |pair: &[u8; 2]| {
        let word = u16::from_le_bytes(*pair);
        (word & 0xff) + (word >> 8)
    };
    let mut output = Vec::with_capacity(plane.len() / 4);
    for rows in plane.chunks_exact(2 * width) {
        let (upper, lower) = rows.split_at(width);
        let pairs = upper.as_chunks().0.iter().zip(lower.as_chunks().0);
        output.extend(
            pairs.map(|(upper, lower)| ((add_pair(upper) + add_pair(lower) + 2) / 4) as u8),
        );
    }
    output
}
