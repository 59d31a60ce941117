//! Reduces pictures. The usual ratios have an area filter, which takes a tenth of the CPU time of
//! the convolution for the others.

use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};
use trackmesh_protocol::stage::PictureSize;

use crate::picture::{Picture, PictureView, compute_plane_size};

/// Writes one plane of the source, reduced, to rows without padding.
type PlaneFilter = fn(PictureView, usize, &mut [u8]);

/// Each filter with how many source samples give how many output samples.
const AREA_FILTERS: [(u32, u32, PlaneFilter); 6] = [
    (3, 2, average_area::<3, 2>),
    (2, 1, average_area::<2, 1>),
    (3, 1, average_area::<3, 1>),
    (4, 1, average_area::<4, 1>),
    (6, 1, average_area::<6, 1>),
    (8, 1, average_area::<8, 1>),
];

#[derive(Default)]
pub struct Scaler {
    resizer: Resizer,
    source: Picture,
}

impl Scaler {
    /// Replaces `output` with `source` at `size`.
    pub fn scale_picture(
        &mut self,
        source: PictureView,
        size: PictureSize,
        output: &mut Picture,
    ) -> anyhow::Result<()> {
        let area_filter = AREA_FILTERS.iter().find(|(input_count, output_count, _)| {
            [source.size.width, source.size.height].map(|pixels| pixels * output_count)
                == [size.width, size.height].map(|pixels| pixels * input_count)
        });
        if area_filter.is_none() {
            self.source.copy_from(source, 0);
        }
        output.size = size;
        for (index, plane) in output.planes.iter_mut().enumerate() {
            let [width, height] = compute_plane_size(size, index);
            plane.resize(width * height, 0);
            if let Some((_, _, filter_plane)) = area_filter {
                filter_plane(source, index, plane);
                continue;
            }
            let mut scaled =
                Image::from_slice_u8(width as u32, height as u32, plane, PixelType::U8)?;
            let [width, height] = compute_plane_size(source.size, index).map(|it| it as u32);
            let image = ImageRef::new(width, height, &self.source.planes[index], PixelType::U8)?;
            let algorithm = ResizeAlg::Convolution(FilterType::CatmullRom);
            self.resizer.resize(
                &image,
                &mut scaled,
                &ResizeOptions::new().resize_alg(algorithm),
            )?;
        }
        Ok(())
    }
}

/// With AVX2, the same code takes a third of the time.
fn average_area<const INPUT: usize, const OUTPUT: usize>(
    source: PictureView,
    plane_index: usize,
    output: &mut [u8],
) {
    #[cfg(target_arch = "x86_64")]
    if is_x86_feature_detected!("avx2") {
        #[target_feature(enable = "avx2")]
        fn run_with_avx2<const I: usize, const O: usize>(
            source: PictureView,
            index: usize,
            output: &mut [u8],
        ) {
            average_rows::<I, O>(source, index, output);
        }
        // SAFETY: The processor has the feature.
        #[allow(unsafe_code)]
        return unsafe { run_with_avx2::<INPUT, OUTPUT>(source, plane_index, output) };
    }
    average_rows::<INPUT, OUTPUT>(source, plane_index, output);
}

/// Reduces `INPUT` samples to `OUTPUT` in each direction. The sides of the plane must be multiples
/// of `INPUT`. No sum overflows, but a check for that would prevent vectorization.
#[inline(always)]
fn average_rows<const INPUT: usize, const OUTPUT: usize>(
    source: PictureView,
    plane_index: usize,
    output: &mut [u8],
) {
    let area = (INPUT * INPUT) as u16;
    let mut sums = vec![0_u16; compute_plane_size(source.size, plane_index)[0]];
    for (row_index, row) in output.chunks_exact_mut(sums.len() / INPUT * OUTPUT).enumerate() {
        sums.fill(0);
        for input_index in 0..INPUT {
            let weight = compute_weight::<INPUT, OUTPUT>(input_index, row_index % OUTPUT);
            if weight > 0 {
                let input = source.get_row(plane_index, row_index / OUTPUT * INPUT + input_index);
                for (sum, sample) in sums.iter_mut().zip(input) {
                    *sum = sum.wrapping_add(weight.wrapping_mul(u16::from(*sample)));
                }
            }
        }
        let groups = sums.as_chunks::<INPUT>().0;
        for (samples, group) in row.as_chunks_mut::<OUTPUT>().0.iter_mut().zip(groups) {
            for (output_index, sample) in samples.iter_mut().enumerate() {
                let mut sum = area / 2;
                for (input_index, value) in group.iter().enumerate() {
                    let weight = compute_weight::<INPUT, OUTPUT>(input_index, output_index);
                    sum = sum.wrapping_add(weight.wrapping_mul(*value));
                }
                *sample = (sum / area) as u8;
            }
        }
    }
}

/// Returns how much of an input sample, which is `OUTPUT` long, lies in an output sample.
#[inline(always)]
fn compute_weight<const INPUT: usize, const OUTPUT: usize>(
    input_index: usize,
    output_index: usize,
) -> u16 {
    let end = ((input_index + 1) * OUTPUT).min((output_index + 1) * INPUT);
    end.saturating_sub((input_index * OUTPUT).max(output_index * INPUT)) as u16
}
