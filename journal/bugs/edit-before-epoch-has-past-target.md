# An edit between a rollback and its epoch came into force after its target

**Found by** the fault campaign. Once its restore schedules had edits, a third of them delivered frames without an edit that the
verdicts required.

**Cause.** The rolled-back group saved the edit for a publisher that could not resume. The epoch then ended every incarnation, so
no subscriber could show that the target had passed, and the edit became `indeterminate`.

**Fix.** For 1 s after a replica starts, an edit waits for its publisher's report. A publisher's join also refuses each pending
edit that its checkpoint precedes and whose target has passed.

**Cost and limits.** In that second, the edit of a publisher that is absent is answered up to 1 s later.

**Tests.** `an_edit_is_refused_if_its_target_passed_while_its_publisher_was_on_the_lost_history`, and the campaign's restore
schedules.
