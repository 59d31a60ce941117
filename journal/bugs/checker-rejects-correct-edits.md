# The P4 check rejected two correct runs

**Found by:** The fault campaign (seeds 43000444 and 43000597).

**Cause:** It kept one timestamp for a frame of the superseded processes, although two can run at once. It also required an `indeterminate`
edit from a host that `exposed_hosts` named, and that had yet to reconnect after a restore.

**Fix:** It keeps every timestamp. A named host is exempt until it applies its first version after a restore, at most for the propagation limit.

**Test:** `an_indeterminate_edit_binds_a_named_host_once_it_has_joined_a_restored_group`, and the stored schedules
`two-superseded-processes-43000444` and `named-host-after-restore-43000597`.
