//! Black and silence, as a player decodes them.

use super::*;

/// Returns the codec, size, sample rate and channels of each stream.
fn probe_formats(stream: &[u8]) -> Vec<u8> {
    let entries = "stream=codec_name,width,height,sample_rate,channels";
    run_tool(&format!("ffprobe -v error -show_entries {entries} -of csv -f mpegts -"), stream).0
}

/// Returns the frames of `stream` from `since_s` to `until_s`, decoded to `format`.
fn decode_range(stream: &[u8], since_s: f64, until_s: f64, format: &str) -> Vec<u8> {
    let command = format!("ffmpeg -v error -f mpegts -i - -ss {since_s} -to {until_s} {format} -");
    let (output, log) = run_tool(&command, stream);
    assert_eq!(log, "");
    output
}

#[test]
fn a_recording_that_starts_under_an_edit_has_black_and_silence_in_the_format_of_its_tracks() {
    require_program!("ffmpeg");
    for (options, operations) in [
        ("-ar 44100", [EditOperation::Blank, EditOperation::Mute]),
        ("-c:a libopus -ac 2 -s 16x40", [EditOperation::Blank, EditOperation::Mute]),
        ("-s 5120x16", [EditOperation::Blank, EditOperation::Mute]),
        ("-af aformat=channel_layouts=5.1", [EditOperation::Blank, EditOperation::Mute]),
        ("-af aformat=channel_layouts=2.1 -bf 0", [EditOperation::Blank, EditOperation::Mute]),
    ] {
        eprintln!("options={options:?}");
        let clip = encode_clip(&format!("{options} -pes_payload_size 0"));
        let frames = Ingest::receive_in_real_time(&clip).published;
        let end_us = frames[0].frame.timestamp.0 + 1_800_000;
        let find_edit = |published: &Published| {
            (published.frame.timestamp.0 < end_us).then_some(operations[published.stream_index])
        };
        let output = write_output(&frames, find_edit);
        assert_eq!(probe_formats(&output[..output.len() / 4]), probe_formats(&clip));
        let pictures = decode_range(&output, 0.0, 1.7, "-pix_fmt gray -f rawvideo");
        assert!(!pictures.is_empty() && pictures.iter().all(|luma| *luma == 0));
        let samples = decode_range(&output, 0.0, 1.7, "-ac 1 -ar 8000 -f s8");
        assert!(samples.len() > 13_000 && samples.iter().all(|sample| *sample == 0));

        let (recording, _) = run_tool("ffmpeg -v error -i - -map 0 -c copy -f nut -", &output);
        let command = "ffmpeg -v error -xerror -i - -ss 2 -ac 1 -f s8 -";
        assert!(run_tool(command, &recording).0.iter().any(|sample| *sample != 0));
        let ([expected, _], [pictures, _]) = (decode_frames(&clip), decode_frames(&output));
        assert!(pictures.ends_with(&expected[50..]), "the source resumes at its next keyframe");
    }
}
