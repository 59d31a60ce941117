# Chromium gave tracks of unequal bitrates equal shares

**Found by:** An independent tester (a model).

**Cause:** REMB limits only the total, which libwebrtc divides equally up to each stream's own limit.

**Failed attempts:** `b=TIAS`, and `x-google-max-bitrate`, on each video line of the answer. Chromium limits each stream by its line, but also the whole connection
by the last line. With 1,500 and 150 kbps, both streams got 59 kbps; in the other order they got 119 and 1,175 kbps.

**Fix:** `x-google-max-bitrate` together with `b=AS:0`, which Chromium takes as no limit for the connection. Only libwebrtc gets them, and only for streams below the
greatest bitrate, so a single video track, or several equal ones, get the same answer as before. With a limit of 150 kbps on either line, that stream's target was
125 to 150 kbps and the other's 500 to 600, which is Chromium's own limit for 320x180.

**Cost:** These limits are fixed at the connection. The total still follows the manifest.

**Test:** "Chromium keeps each video track to its own bitrate", `only_libwebrtc_gets_a_limit_for_each_stream_below_the_greatest_bitrate`.
