# `apply` timed out on a slow uplink

**Found by:** An independent tester (a model). A show of 40 hosts and 10 scenes failed at 1 Mbps with five URLs, and took 5.6 s with one.

**Cause:** The next replica was tried 500 ms after the start of an upload, so five copies shared the link.

**Fix:** The delay grows by the upload's time at 1 Mbps. It leaves time for one attempt after a minority of silent replicas. The command now takes 6.0 s.

**Other option:** The upload's progress would be exact, but socket buffers hide it.

**Cost:** A large change leaves a silent replica later, after up to half of `--timeout`.

**Test:** `a_large_body_is_uploaded_once_and_still_passes_a_silent_minority`.
