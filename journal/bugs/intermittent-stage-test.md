# The test of a keyframe on request failed once

**Found by** CI, whose retained output had only the test's name: 32 expected failures followed it.

It did not recur in 200 runs, so the cause is not proved. Two faults of the test were found:

- It encoded 1,500 pictures synchronously after the cluster had started. With ffmpeg's default of a filter thread for each of
  32 cores, that took 4 to 5 s, against 1 s with one thread. After 15 s the replica closes an idle connection, and the blocked
  process reused it. An inserted delay reproduced this: `fetch failed`, `other side closed`.
- It began to wait for the keyframe only after the response of the output. The keyframe comes about 85 ms later, and there is no second one.

**Fix.** The test encodes first, and waits for the keyframe from before its request. The tests' ffmpeg has one filter thread,
and their requests to the directors reuse no connection. The known issues run first, in a run of their own, so a failure ends the output.
