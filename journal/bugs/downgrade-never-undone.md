# After one dip, a source that fits was never served again

- **Found by** an independent tester (a model). An uplink of 8.5 Mbps served a source of 6 Mbps to three hosts, and dipped for 3 s. All kept the
  rendition of 2 Mbps, still 65 s later. Only uplinks of about 19 Mbps recovered.
- **Causes.** Subscribers were upgraded one at a time, which needs both renditions on the publisher's uplink. And a second subscriber of the source
  needed a reserve there: a publisher counted as weak if its *lower* target renditions left no room for one, but not if its source did.
- **Fix.** The source counts like any other target. If no single upgrade fits, all downgraded subscribers of a track move in one delta. The media stage
  changes a track's streams at one frame, so the planner and the validator require only that the loads before and after that frame fit.
  Declared renditions may have encoders that overlap until a keyframe, so their subscribers are staged for one retirement.
- **Failed attempt.** Doing that whenever no single upgrade fits froze pictures of a tight session for up to 1.8 s, seconds after the fault had ended.
  It now needs a publisher whose copies and reserves of both renditions exceed its uplink.
- **Variant.** Subscribers that had moved to the source while the stage offered no renditions stayed there, and kept others shed. They now leave it together.
- **Cost.** A publisher that has room for its source but not for a second copy now serves the source, and repairs a child's failure in up to 750 ms.
- **Tests:** `a_source_that_fits_returns_after_any_dip`, `nearly_every_show_that_fits_returns_to_its_targets_after_dips`,
  `only_the_renditions_of_the_stage_replace_each_other_without_an_overlap`.
