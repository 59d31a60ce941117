# The systemd unit restarted a replaced host

**Found by:** A review of the documents (by a model). A host exits when a newer process has its name, and the unit restarted it after any failure.
The restarted process is then the newer one, so two machines with one key would replace each other until one reached the start limit. systemd itself was not run.

**Fix:** The unit does not restart after exit status 1. A crash ends the process with a signal.

**Other option:** A status of its own for a rejection would break programs that expect the documented 1.

**Cost:** An error at the start, such as a port in use, is no longer retried.

**Test:** `the_unit_does_not_restart_a_host_that_a_newer_process_has_replaced`.
