use serde_json::json;
use trackmesh_checker::Picture;
use trackmesh_protocol::frame::FrameMetadata;
use trackmesh_protocol::layout::Region;
use trackmesh_protocol::stage::{StageJob, StageOutput};
use trackmesh_stage::{DecoderBackend, Transcoder};

use super::*;

const REGION: Region = Region { x: 0.25, y: 0.25, width: 0.5, height: 0.5 };

fn encode_clip() -> Clip {
    let size = PictureSize { width: 640, height: 360 };
    let settings = ClipSettings {
        size,
        frame_count: 4,
        frames_per_second: 30.0,
        bitrate_bps: 800_000,
        hue_index: 0,
    };
    Clip::encode_pattern(&settings).unwrap()
}

/// Returns the clip's keyframe at half its size.
fn transcode_keyframe(clip: &Clip, masks: &[Region]) -> Vec<u8> {
    let output = StageOutput {
        rendition: 1,
        max_size: None,
        size_divisor: 2,
        bitrate_bps: 300_000,
        bitrate_percent: 100,
        keyframe_from: None,
    };
    let job = StageJob {
        is_idr: true,
        payload: clip.frames[0].clone(),
        masks: masks.to_vec(),
        outputs: vec![output],
        ..StageJob::default()
    };
    Transcoder::new(DecoderBackend::Builtin).process_job(job).unwrap().remove(0).payload
}

/// Inspects a keyframe that lists an edit of `REGION` for each of `edit_types`.
fn inspect_keyframe(
    clip: &Clip,
    index: usize,
    edit_types: &[&str],
    payload: &[u8],
) -> Option<Picture> {
    let edits = edit_types.iter().map(|edit_type| {
        let operation =
            json!({"type": edit_type, "x": 0.25, "y": 0.25, "width": 0.5, "height": 0.5});
        json!({"id": 1, "target_timestamp_us": 0, "operation": operation})
    });
    let metadata: FrameMetadata = serde_json::from_value(json!({
        "track": "a/camera", "incarnation": 1, "sequence": 0, "timestamp_us": 0, "keyframe": true,
        "edits": Vec::from_iter(edits), "rendition": 1, "gap": false, "delay_us": 0,
    }))
    .unwrap();
    PictureInspector::default().inspect_frame(clip, (0, index), &metadata, payload)
}

#[test]
fn a_picture_must_decode_and_show_its_own_frame() {
    let clip = encode_clip();
    assert!(!inspect_keyframe(&clip, 0, &[], &clip.frames[0]).unwrap().is_transcoded);
    let payload = transcode_keyframe(&clip, &[]);
    let picture = inspect_keyframe(&clip, 0, &[], &payload).unwrap();
    assert_eq!((picture.is_transcoded, picture.size.width), (true, 320));
    assert_eq!(inspect_keyframe(&clip, 1, &[], &payload), None);
    assert_eq!(inspect_keyframe(&clip, 0, &[], &payload[..payload.len() / 2]), None);
}

#[test]
fn an_edit_counts_only_if_its_area_is_black() {
    let clip = encode_clip();
    let count_regions = |edit_types: &[&str], masks: &[Region]| {
        let picture = inspect_keyframe(&clip, 0, edit_types, &transcode_keyframe(&clip, masks));
        picture.map(|picture| picture.hidden_region_count)
    };
    assert_eq!(count_regions(&["mask"], &[REGION]), Some(1));
    assert_eq!(count_regions(&["mask"], &[Region { width: 0.4, ..REGION }]), Some(0));
    assert_eq!(count_regions(&["crop"], &[REGION]), Some(0));
    assert_eq!(count_regions(&[], &[REGION]), None);
}
