//! Calls `rust_h264`, and detects the truncated frames that it accepts. See `journal/codec-choice.md`.

use std::collections::BTreeSet;

use anyhow::{Context, anyhow, ensure};
use rust_h264::decoder::Decoder;
use trackmesh_protocol::panic_guard::catch_panic;
use trackmesh_protocol::stage::PictureSize;

use crate::picture::{Picture, PictureView, SUBSAMPLING};

/// Must follow each CABAC slice. A complete slice ends before it. A truncated one would continue with
/// zeros, whereas ones soon put the arithmetic decoder at the top of its range, which ends the slice.
pub(super) const CABAC_SUFFIX: [u8; 512] = [0xff; 512];

/// Half a macroblock, so that one sample of each is beyond the reach of the deblocking filter.
const SAMPLE_INTERVAL: usize = 8;

pub(super) fn decode_picture(
    decoder: &mut Decoder,
    access_unit: &[u8],
    size: PictureSize,
) -> anyhow::Result<Picture> {
    for unit in rust_h264::nal::parse_annex_b(access_unit) {
        // In builds with overflow checks, a motion vector that reads the suffix panics.
        let result = catch_panic(|| decoder.decode_nal(&unit));
        result.map_err(|_| anyhow!("a slice has a value that is out of range"))??;
    }
    let frame = decoder.flush().context("the frame has no picture")?;
    let decoded = PictureSize { width: frame.width, height: frame.height };
    ensure!(decoded == size, "the picture has size={decoded}, but its SPS {size}");
    Ok(Picture { size, planes: [frame.y, frame.u, frame.v] })
}

/// Lists the sampled pixels that are zero in all planes, as are those of each missing macroblock.
pub(super) fn list_zero_pixels(picture: PictureView) -> BTreeSet<[usize; 2]> {
    let iter_offsets = |length: u32| {
        let last = length as usize - 1;
        (SAMPLE_INTERVAL / 2..last).step_by(SAMPLE_INTERVAL).chain([last])
    };
    let PictureSize { width, height } = picture.size;
    let pixels = iter_offsets(height).flat_map(|y| iter_offsets(width).map(move |x| [x, y]));
    BTreeSet::from_iter(pixels.filter(|[x, y]| {
        let mut divisors = SUBSAMPLING.iter().map(|it| *it as usize).enumerate();
        divisors.all(|(index, divisor)| picture.get_row(index, y / divisor)[x / divisor] == 0)
    }))
}
