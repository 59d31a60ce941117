# A saved `apply` reported failure on its retry

**Found by:** an independent tester (a model).

**How it showed:** Repeated with its key after a lost response, it failed with a version conflict or
`idempotency_key_reused`.

**Cause:** It computed its operations again from the newer manifest, and compared the version locally, so it never
reached the stored result.

**Fix:** It sends a `fingerprint` of the file and the options, to which the key is bound, and submits even an empty
change.

**Cost:** An `apply` that changes nothing takes a log entry and needs a crew token.

**Tests:** `a_repeated_apply_returns_its_first_result`.
