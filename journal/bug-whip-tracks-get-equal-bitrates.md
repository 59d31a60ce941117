# Chromium gives tracks of unequal bitrates equal shares (open)

**Found by:** An independent tester (a model). REMB limits only the total.

**Failed attempts:** `b=TIAS`, and `x-google-max-bitrate`, on each video line of the answer. Chromium limits each stream by its line, but also the whole connection
by the last line. With 1,500 and 150 kbps, both streams got 59 kbps; in the other order they got 119 and 1,175 kbps. Such a limit could not follow a later
change of the manifest either. Only the page can set each sender's `maxBitrate`.

**Test:** "Chromium keeps each video track to its own bitrate" in `web/tests/known-issues/media.test.js`.
