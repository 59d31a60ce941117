# After a stall of the GPU process, one blanked picture passed a clear

**Found by** an independent tester (a model). The content of a shared tab went at the start of a stall of 1.5 s, and one picture of it aired after the `clear`, or after Show.

**Cause.** The first capture after the stall has the old content and a current timestamp. That was inferred, not traced.

**Fix.** After a pause of over 250 ms, a display's frame counts as captured as early as the one before it.

**Test.** "a picture from under Hide is not repeated after Show".

**Cost.** If a browser ignores the minimum frame rate, a still window returns from Hide or a `clear` with its second change.
