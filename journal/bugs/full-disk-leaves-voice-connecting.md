# After a failed save, a restart left the voice at "Connecting…"

**Found by** an independent tester (a model). It tried the [shared record](../page-state.md) of Mute and Hide. An Unmute on a full disk was never saved, and the host restarted.

**Cause.** The save was not repeated, and the page ignored the host's earlier record, for which its worker waited.

**Fix.** The save is repeated. If the host still loses it, the page adopts the earlier record after two polls, and shows Muted.

**Test.** `a_failed_save_is_repeated`; "a page adopts an earlier record that two polls in a row report".
