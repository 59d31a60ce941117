# The mask editor showed text as masked that was legible on air

**Found by:** An independent tester (a model).

**Showed:** A mask that began 7 screen pixels inside a note seemed to cover it.

**Cause:** The renderer's margin of 2 pixels is 12 source pixels in a 180p preview. Its margin at a crop hid twice that.

**Fix:** Previews draw no margins. The publisher masks before it scales, so the picture itself has the true edge.

**Test:** "a preview blackens no pixel outside a mask".
