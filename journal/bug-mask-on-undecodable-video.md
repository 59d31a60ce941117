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

## Raw pixels and formats without a signature

**Found by:** A review of the first fix (by a model).

**Cause:** A payload counted as synthetic unless a signature proved otherwise, so the rule failed open.

**Fix:** A payload in no known format is withheld under an edit unless it is known to have no picture: it is a short header with
padding, or the host was started with `--synthetic-video`. `up`, `demo` and `lab` start their hosts that way, and even those withhold
known codecs and what resembles raw pixels. Such a stream waits for a keyframe only after an edit, and only if it flags keyframes, so
unedited streams pass as before.

**Other options:** Accepting only the lab's own checksummed frames would break every client that tests with its own. Statistics alone
cannot decide: encrypted video and a test frame with random filler have the same distribution, so only a declaration separates them.

**Cost:** A client that publishes random filler under masks to a host of its own needs the option.

**Test:** `only_a_payload_that_is_known_to_have_no_picture_passes_a_mask`,
`video_in_an_unknown_format_needs_a_keyframe_only_after_an_edit_and_if_its_source_flags_them`.
