# The documents in the release archive had dead links

**Found by** an independent tester (a model). 16 links in the README and the manual had no target in the archive.

**Cause.** `scripts/build-release` copied neither `journal/` nor `web/tests/known-issues`.

**Fix.** It copies both, through `scripts/copy-documents`, which a test can run without a release build. They add about 0.7 MB before compression.

**Test.** `each_relative_link_in_the_release_archive_has_a_target`.
