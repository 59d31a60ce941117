# A restore stopped a pool machine with a later credential

**Found by:** an independent tester (a model).

**How it showed:** The machine exited with status 1 before any confirmation, and so did a host that was invited after the backup.

**Cause:** An unconfirmed group answered 401 for a credential that it might only have lost.

**Fix:** Until the confirmation, the machine gets the answer for a suspended credential, as [hosts do](restore-drops-pool-relays.md).

**Test:** `a_restored_token_works_only_once_an_administrator_has_confirmed_it`.
