# A panic of an audio library would have aborted the host

**Found by:** reading, in the [review of those libraries](../audio-libraries.md). No input is known that causes one.

**Cause:** A gain, a conversion and the silence detector pass audio to young libraries, and every panic aborted the process.

**Fix:** Each runs inside [`catch_panic`](../panic-containment.md). The frame then counts as malformed, and the codec's state is discarded.

**Test:** `a_panic_during_a_conversion_only_fails_the_frame`, with an injected fault.
