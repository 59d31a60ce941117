# An unsubscribed host delivered and received the track

**Found by:** An independent tester (a model). It delivered 35 frames, 5 s after it had applied the change.

**Cause:** The host noticed an unsubscription only between consecutive manifests, and a snapshot skipped the
subscription. Senders followed only the route.

**Fix:** A host delivers a frame only if its manifest has the subscription, or the route is at least as new. Without a
new route, it hands its children over after 2.5 s, and its suppliers stop after 3 s.

**Other option:** Stopping at once would cause repairs at every ordinary unsubscription of a relay.

**Cost:** Until the next plan, the children use their backups' reserve.

**Test:** `a_host_whose_snapshot_skips_its_subscription_delivers_nothing`,
`senders_stop_supplying_an_unsubscribed_relay_without_a_new_route`.
