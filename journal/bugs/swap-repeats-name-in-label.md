# Swap seats turned the label "A vs B" into "B vs B"

**Found by** an independent tester (a model). It tried the fix that makes labels follow their source.

**Cause.** One name was replaced by the other.

**Fix.** The two are exchanged.

**Test.** "a label with the names of both hosts exchanges them".
