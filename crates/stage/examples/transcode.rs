//! Times the stage on an MPEG-TS file, and writes each rendition to `PREFIX-INDEX.h264`.
//!
//! Usage: `transcode INPUT.ts PREFIX WIDTH,HEIGHT,BITRATE_BPS...`

use std::time::Instant;

use anyhow::{Context, bail};
use trackmesh_media::codec::h264::AccessUnit;
use trackmesh_media::ingest::SourceEvent;
use trackmesh_media::mpegts::{Demuxer, Framing};
use trackmesh_protocol::stage::{PictureSize, SizeLimit, StageJob, StageOutput};
use trackmesh_protocol::time::SessionTimestamp;
use trackmesh_stage::{DecoderBackend, Transcoder};

fn parse_output((rendition, text): (u8, &String)) -> anyhow::Result<StageOutput> {
    let values = text.split(',').map(str::parse).collect::<Result<Vec<u32>, _>>()?;
    let [width, height, bitrate_bps] = values[..] else { bail!("output={text:?} needs 3 values") };
    let (max_size, bitrate_bps) =
        (Some(SizeLimit::Area(PictureSize { width, height })), bitrate_bps.into());
    Ok(StageOutput {
        rendition,
        max_size,
        size_divisor: 1,
        bitrate_bps,
        bitrate_percent: 100,
        keyframe_from: None,
    })
}

fn main() -> anyhow::Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let ([input, prefix], outputs) = arguments.split_first_chunk().context("too few arguments")?;
    let outputs = (0..).zip(outputs).map(parse_output).collect::<Result<Vec<_>, _>>()?;
    let mut streams = vec![Vec::new(); outputs.len()];
    let (mut transcoder, mut durations) =
        (Transcoder::new(DecoderBackend::from_environment()?), Vec::new());
    for event in Demuxer::new(Framing::ByteStream).handle_input(&std::fs::read(input)?)? {
        let SourceEvent::Frame(frame) = event else { continue };
        let timestamp = SessionTimestamp(frame.presentation_time_us.cast_unsigned());
        let is_idr = AccessUnit::parse(&frame.payload).is_keyframe();
        let keyframe_from = is_idr.then_some(timestamp);
        let job = StageJob {
            timestamp,
            is_idr,
            is_flush: false,
            payload: frame.payload.into(),
            quarter_turns: 0,
            masks: Vec::new(),
            crops: Vec::new(),
            outputs: outputs
                .iter()
                .map(|output| StageOutput { keyframe_from, ..*output })
                .collect(),
        };
        let started_at = Instant::now();
        for picture in transcoder.process_job(job)? {
            streams[usize::from(picture.rendition)].extend(picture.payload);
        }
        durations.push(started_at.elapsed());
    }
    durations.sort();
    let [p50, p99] = [50, 99].map(|percent| durations[durations.len() * percent / 100]);
    println!("picture_count={} p50={p50:.1?} p99={p99:.1?}", durations.len());
    for (index, stream) in streams.iter().enumerate() {
        std::fs::write(format!("{prefix}-{index}.h264"), stream)?;
    }
    Ok(())
}
