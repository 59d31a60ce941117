# A click hit the button that an update had moved under the pointer

**Found by:** An independent tester (a model). Clear ended a colleague's `blank`, and Take aired another scene.

**Cause:** New rows and cards move the buttons, and only values were watched, not positions.

**Fix:** One guard (`pointer-guard.js`) records the area of each button that an update moves or removes. A click there on
another button needs a confirmation, for 1 s or while the pointer rests there.

**Failed attempt:** the guard alone asked on every second click when old edits were cleared in turn, because each removed row
moved the next one under the pointer. Such rows now stay while the pointer is on the list, and scrolling counts as aiming again.

**Test:** "a button that moves under the pointer acts only after a question" in `web/tests/console/stale-input.test.js`.
