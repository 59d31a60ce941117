# An unsubscribed host requested the track from its backup

**Found by:** The fault campaign (seed 31000765). A host received media 3.5 s after it had applied its unsubscription.

**Cause:** The publisher was partitioned with a relay node, so no route replaced the old one. When the partition ended, the
relay node, which lacked the change, advertised frames. The host asked it for a repair, as for any lagging parent.

**Fix:** A host requests nothing once its own suppliers would have stopped, 3 s after it applied the unsubscription.

**The checker was wrong too** (seed 41006045). If that relay node is the parent, it sends without a request, and no host can
prevent that before it has the change. P8 waits for the publisher's partition to end, but a replacement of the publisher
ended that wait although the old process still published. The wait now covers a partition of the old process, for media that arrives but is not delivered.

**Test:** `an_unsubscribed_host_requests_no_repair_from_a_backup_that_lacks_the_change`,
`a_removal_is_due_after_the_partition_of_a_superseded_publisher`, and the stored schedules
`repair-after-unsubscription-31000765` and `superseded-publisher-in-partition-41006045`.
