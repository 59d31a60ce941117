# A host exited if no director's name resolved at its start

**Found by:** An independent tester (a model). The names resolved 2 s later, as after a boot.

**Cause:** Address discovery returned its first lookup error.

**Fix:** It retries twice a second, and a signal still ends the wait.

**Test:** `start_keeps_retrying_while_no_director_has_an_address`.
