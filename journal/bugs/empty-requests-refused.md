# Release 0.2.0 refused two requests that change nothing

**Found by** an independent tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| A take with the body `null` was refused | The check for unknown fields expected an object | `null` counts as no body |
| A viewer's `apply` of a matching file got 403 | It now submits an empty change, whose key may have an earlier result | That refusal means that there is nothing to change |

**Cost.** None.

**Tests.** `a_take_accepts_each_body_without_fields`, `a_viewer_may_apply_a_file_only_if_it_changes_nothing`.
