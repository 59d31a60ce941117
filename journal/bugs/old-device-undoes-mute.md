# An abandoned device took a muted track back

**Found by:** An independent tester (a model).

**Showed:** A computer's network returned, and it replaced the phone on which the guest had muted.

**Cause:** Each connection replaced any other.

**Fix:** The host records the owner of each track; see [the page's state](../page-state.md).

**Test:** "a mute holds on every device, and a device that was offline takes nothing back", and the tests of `api/page.rs`.
