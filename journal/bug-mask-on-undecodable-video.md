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
