# The freezes that the fault campaign still finds

**Found by:** The fault campaign. On seeds 41000000 to 41009999, release 0.2.0 fails 18 schedules. With the first fixes of
`bug-orphan-keeps-unsubscribed-backup.md` and `bug-no-link-despite-supplier.md`, 6 fail, each with a freeze of at most 800 ms.
Seeds 43000000 to 43009999, on a later build, gave 13 failures, three of which were then fixed. These causes remain:

| Scenario | Cause |
|---|---|
| `only-supplier-is-full-*` | The link to the publisher fails, and the route's only other member has no room for a copy. No director runs, or it sheds the subscription just before it fails. |
| `unprotected-*` | The relay nodes or uplinks have no room for a backup, as the plan reports, and the parent fails while no director runs. |
| `track-added-in-cut-*` | See `bug-subscription-saved-while-down.md`. |
| `slow-director-link-*` | A new route reaches its publisher late, because a slow director connection is noticed only by a ping. |
| `long-edit-list-*` | A track with 2,000 edits starts a new incarnation on a slow uplink. Its frames probably wait for the edit log. |
| `repair-on-full-uplinks-*`, `untraced-freeze-*` | Repairs that take 0.5 to 0.9 s; not traced further. |

**Not fixed:** A track that is added while its publisher is cut off needs the manifest, because encoders publish only what that lists. A peer
could hold it in the sealed envelope, but the host would then apply a version beyond its signed checkpoint, which a restore could reuse. This was not built.
