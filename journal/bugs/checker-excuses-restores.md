# The checks excused more after a restore or a stop of the group than necessary

**Found by** an independent tester (a model), who read them.

- Any version could follow a stop. Now that needs a submitted change or an epoch.
- A read after a version gap could contain any unresolved change. Now that change must precede the end of the gap.
- Any fault of a publisher excused the loss of its edit. Now one that ended before the edit does not. A later one of any kind still
  does, because a fault's scope does not say whether the process survived.
- The simulated crew ignored every error of a discarded edit's `clear`. Now it ignores only an invalid `operation.edit_id`.

The stricter checks found nothing on campaign seeds 1 to 1,200.

**Tests.** `a_stop_of_the_group_explains_no_version_without_a_change`, `a_version_gap_hides_no_change_that_was_submitted_after_it`,
`a_publisher_fault_that_ended_before_an_edit_does_not_excuse_its_loss_at_a_restore`.
