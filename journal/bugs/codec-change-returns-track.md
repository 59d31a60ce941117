# A replaced UDP encoder took its track back by changing its codec

**Found by:** An independent tester (a model). The encoder with the token was disconnected.

**Cause:** A changed codec opened a new publisher, and the reservation check skipped the tracks that the connection had
once had.

**Fix:** A track keeps its publisher, or stays replaced, through a change of codec.

**Test:** "a change of codec returns no track to a replaced encoder".
