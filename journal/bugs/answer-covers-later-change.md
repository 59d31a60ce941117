# One confirmation replaced a second change too

**Found by:** An independent tester (a model). A label that was saved while the question was open was replaced.

**Cause:** A question counted as answered if its text was the same.

**Fix:** An answer holds only for the saved value that it was about, for layouts, scenes and takes. A take is also previewed
again if the demand has changed.

**Failed attempt:** at first any change of the demand voided "Take anyway". Another tester (a model) could then never take a scene
while a colleague edited. Only a preview that sheds or downgrades more does so now. Unlimited previews also starved a take
under frequent changes, so a click has at most two.

**Test:** "a value that changes again while its question is open causes a new question" in
`web/tests/console/stale-input.test.js`.
