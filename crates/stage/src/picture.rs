//! Pictures in planar YUV 4:2:0, and the operations on their pixels.

use std::ops::Range;

use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};
use openh264::formats::YUVSource;
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::stage::{PictureSize, StageOutput};

/// The least width and height that OpenH264 encodes.
const MIN_PIXELS: u32 = 16;
/// By plane, how many luma pixels one sample spans in each direction.
pub const SUBSAMPLING: [u32; 3] = [1, 2, 2];
/// In samples. An edge this close to a sample boundary is on it.
const ROUNDING_ERROR: f64 = 1e-6;
const NEUTRAL_CHROMA: u8 = 128;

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

    /// Blackens each sample that overlaps one of `masks` or the outside of one of `crops`.
    pub fn hide_regions(&mut self, masks: &[Region], crops: &[Region], black_luma: u8) {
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
        for [columns, rows] in inside.chain(outside) {
            let columns = find_covering_pixels(columns, self.size.width);
            self.fill_black(columns, find_covering_pixels(rows, self.size.height), black_luma);
        }
    }

    fn fill_black(&mut self, columns: Range<usize>, rows: Range<usize>, black_luma: u8) {
        let values = [black_luma, NEUTRAL_CHROMA, NEUTRAL_CHROMA];
        for ((plane, value), factor) in self.planes.iter_mut().zip(values).zip(SUBSAMPLING) {
            let factor = factor as usize;
            let plane_rows = plane.chunks_mut(self.size.width as usize / factor);
            for row in plane_rows.take(rows.end / factor).skip(rows.start / factor) {
                row[columns.start / factor..columns.end / factor].fill(value);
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

/// Rounds `fractions` of `pixel_count` outward to whole chroma samples.
fn find_covering_pixels(fractions: Range<f64>, pixel_count: u32) -> Range<usize> {
    if fractions.is_empty() {
        return 0..0;
    }
    let to_samples = |fraction: f64| fraction.clamp(0.0, 1.0) * f64::from(pixel_count / 2);
    let first = (to_samples(fractions.start) + ROUNDING_ERROR).floor() as usize;
    let end = (to_samples(fractions.end) - ROUNDING_ERROR).ceil() as usize;
    2 * first..2 * end.max(first)
}
