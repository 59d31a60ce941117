# A Take button stayed disabled

**Found by:** An independent tester (a model). It happened after a change of tab within 500 ms of the click.

**Cause:** Only buttons in the document were enabled again.

**Fix:** An action keeps the list of the buttons that it has disabled.

**Test:** "a button whose action ends in another tab of the console is enabled again" in
`web/tests/console/stale-input.test.js`.
