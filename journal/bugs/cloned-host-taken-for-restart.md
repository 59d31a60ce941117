# A clone of a host's disk counted as its restart

**Found by:** An independent tester (a model). The original kept sending to a partitioned subscriber, and a `blank` was
`accepted`.

**Cause:** The instance was the lock file's creation time, which a disk image preserves.

**Fix:** It is now derived from the kernel's boot ID and the file's device and inode, which is what the lock excludes.

**Cost and limits:** A start after a reboot counts as a replacement, and so does every start on other systems than Linux. Hardware
addresses would survive a reboot, but cloned virtual machines can share them.

**Test:** `locks_that_are_held_at_the_same_time_never_share_an_instance`.
