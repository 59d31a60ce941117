# A refused request filled the replicas' memory

**Found by:** an independent tester (a model).

**How it showed:** Each refused `set_scene` with a 4 MB host name added 24 MB to the replicated state. One invalid body
of 8 MB raised a replica's memory by 1 GiB.

**Cause:** The error, which is stored with the idempotency key, quoted the name whole. To word a parse error, the whole
body became a `serde_json::Value`; serde also buffers each value of a tagged enum as a tree.

**Fix:** Such names no longer reach the log, and rules version 3 truncates a stored error. A first pass estimates a
body's tree without building it. An error is worded from the failing value alone, and two bodies over 64 KiB are parsed
at a time. Four such requests now add 74 MiB.

**Cost:** One more pass over each body. In an operation whose tree exceeds 16 MiB, an error names the operation and not
the nested field.

**Tests:** `a_stored_refusal_is_small_whatever_the_request`,
`a_body_whose_tree_would_exhaust_memory_is_not_deserialized`.
