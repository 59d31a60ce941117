# Video that the stage cannot decode passed a mask

**Found by:** A review of the documents (by a model). On real processes, each of 11 formats from ffmpeg delivered all 14
masked frames.

**Cause:** Every payload but Annex B H.264 counted as synthetic. One odd keyframe also made H.264 count as that.

**Fix:** The publisher recognizes codecs, images and containers by signatures, and remembers the result for the
connection. Such video is withheld, with `frame_withheld`, from an edit to the keyframe after it.

**Other options:** Withholding everything unknown would stop synthetic frames, which may be any bytes. For the same
reason, raw pixels cannot be recognized. Counting each signature as a keyframe let dependent MP4 fragments pass after a
`clear`.

**Cost:** Random bytes match a signature about once in 10^8 frames, by estimate.

**Test:** `video_that_the_stage_cannot_decode_is_withheld_from_an_edit_to_the_keyframe_after_it`,
`malformed_keyframes_let_no_h264_pass_a_mask`.

## Raw pixels

**Found by:** A review of the first fix (by a model). On real processes, four raw formats from ffmpeg delivered every masked frame.

**Cause:** A payload counted as synthetic unless a signature proved otherwise.

**Fix:** A payload whose bytes resemble those of the next pixel, and that is no pattern, counter or text, counts as video that the stage
cannot decode, and so does the rest of its connection. Such a stream waits for a keyframe only after an edit, and only if it flags
keyframes, so unedited streams pass as before.

**Undone:** The first version withheld every payload but a short header with padding, unless the host had an option that declared
synthetic video. That broke each client that publishes test frames with random filler, which the documented interface allows.

**What no fix can cover:** Encrypted video and a test frame with random filler have the same distribution, and the interface gives them
the same metadata. A rule that passes one passes the other. The same holds for a picture of one color and a frame of padding, which is
what the earlier expected-failure test sent; it shows nothing.

**Test:** `raw_pixels_are_withheld_under_a_mask`, `synthetic_frames_with_any_usual_filler_pass_a_mask`,
`raw_pixels_need_a_keyframe_only_after_an_edit_and_if_their_source_flags_them`.
