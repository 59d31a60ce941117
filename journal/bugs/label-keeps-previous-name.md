# A source aired under the previous host's name

**Found by:** An independent tester (a model).

**Showed:** After a swap with the label `{host}さん`, and after any change of a source in the layout editor.

**Cause:** A swap replaced only a label that was a whole name, and the editor none.

**Fix:** Both replace the name of the previous source's host inside the label.

**Test:** "a host's name in a label follows the source".
