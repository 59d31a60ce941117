# The `trace` log had invitation secrets

**Found by:** an independent tester (a model).

**How it showed:** With `--log-filter trace`, directors and hosts logged each `Hello` in hexadecimal.

**Cause:** tungstenite dumps every frame at that level.

**Fix:** Only trackmesh's own modules log at `trace`, whatever the filter says.

**Rejected:** Excluding tungstenite alone would miss the next library that dumps a message.

**Cost:** Libraries can be logged only up to `debug`.

**Tests:** `the_trace_log_has_no_secret_in_text_or_in_hexadecimal`.
