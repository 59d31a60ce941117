# Unknown fields and parameters were ignored

**Found by:** an independent tester (a model).

**How it showed:** An `offset_us` inside the `operation` of a `clear` was ignored, so a `blank` ended 60 s early.
Likewise `?dry_run=true` on an edit or on the end of a session, and `expected_version` in the body of a take.

**Cause:** `EditOperation` lacked `deny_unknown_fields`, which serde also ignores for unit variants. Routes without a
query or a body never read one.

**Fix:** Unit variants deserialize as an empty struct. One middleware refuses a query on each `/v1` route that declares
none, and writes without a body accept only an empty one or `{}`.

**Cost:** Clients that sent such fields now get 400 or 422.

**Tests:** `unknown_fields_and_parameters_are_refused_on_every_write`.
