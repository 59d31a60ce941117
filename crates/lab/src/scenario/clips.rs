//! Gives the video tracks of a session with `test_pattern` their encoded pictures.

use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use trackmesh_checker::PictureSize;
use trackmesh_protocol::manifest::TrackKind;
use trackmesh_protocol::validation::validate_range;

use crate::test_pattern::{Clip, ClipSettings};
use crate::workload::{FrameSizes, Track};

const MAX_CLIP_FRAME_COUNT: u32 = 600;

pub(super) fn attach_clips(tracks: &mut [Track], size: PictureSize) -> Result<()> {
    let PictureSize { width, height } = size;
    validate_range("width", width, 160..=1920)?;
    validate_range("height", height, 90..=1080)?;
    ensure!(width % 2 == 0 && height % 2 == 0, "width={width} and height={height} must be even");
    let videos = tracks.iter_mut().filter(|track| track.kind == TrackKind::Video);
    let mut videos = Vec::from_iter(videos.enumerate());
    let chunk_length = videos.len().div_ceil(std::thread::available_parallelism()?.get()).max(1);
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(videos.chunks_mut(chunk_length).map(|chunk| {
            scope.spawn(move || {
                chunk.iter_mut().try_for_each(|(index, track)| {
                    attach_clip(track, size, *index)
                        .with_context(|| format!("track {:?}", track.name))
                })
            })
        }));
        threads.into_iter().try_for_each(|thread| thread.join().expect("encoding does not panic"))
    })
}

fn attach_clip(track: &mut Track, size: PictureSize, hue_index: usize) -> Result<()> {
    ensure!(track.renditions.is_empty(), "a test pattern has only the default renditions");
    let FrameSizes::Generated { keyframe_interval: Some(frame_count), .. } = track.schedule.sizes
    else {
        bail!("a test pattern has no trace");
    };
    validate_range("keyframe_interval in frames", frame_count, 1..=MAX_CLIP_FRAME_COUNT)?;
    let clip = Clip::encode_pattern(&ClipSettings {
        size,
        frame_count,
        frames_per_second: track.schedule.frames_per_second,
        bitrate_bps: track.bitrate_bps,
        hue_index,
    })?;
    track.schedule.sizes = FrameSizes::Trace(clip.list_frame_sizes().collect());
    (track.has_pictures, track.clip) = (true, Some(Arc::new(clip)));
    Ok(())
}
