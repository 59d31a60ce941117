# A swap in a large show was refused with 413

**Found by:** An independent tester (a model).

**Showed:** 40 hosts and 15 or more gallery scenes.

**Cause:** The console sent every default value of every scene.

**Fix:** It omits them, as the command does.

**Test:** "a request omits default values".
