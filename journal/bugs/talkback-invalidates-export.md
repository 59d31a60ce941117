# Talkback made `apply` skip an edited export

**Found by** an independent tester (a model). A corrected label stayed wrong on air, because someone had started to talk to that host.

**Cause.** The digest of what a host shows included its monitor bus.

**Fix.** It covers the program only. The digests of earlier exports still match.

**Test.** `an_export_can_be_edited_repeatedly_and_during_talkback`.
