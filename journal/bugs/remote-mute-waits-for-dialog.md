# A Mute on another device did nothing while the publishing page showed a dialog

**Found by** an independent tester (a model). It tried the [shared record](../page-state.md) of Mute and Hide. Voice and camera aired for as long as "Leave site?" was open.

**Cause.** Only the main thread applied a record, and a dialog blocks it.

**Fix.** The capture worker, which reads the record twice a second, hides the track itself.

**Test.** "a Hide on another device applies without the page's main thread".

**Cost.** An Unmute within half a second of a Mute can take half a second more.
