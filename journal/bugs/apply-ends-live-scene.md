# `apply` emptied or ended the live scene

**Found by:** an independent tester (a model).

**How it showed:** Renaming a track emptied the hosts on a scene, while `apply` said that they kept it. A repeated
`apply --prune` took them off it. `--leave-scene` was refused if the file dropped a track of a scene that it omitted.

**Cause:** Whether a host shows a scene was inferred from the stored scenes, which `apply` itself changes. Removed
tracks were not compared with the kept hosts. A scene was ended by removing it and storing it again.

**Fix:** The manifest records `hosts_on_scene`, which `take_scene` and the new `leave_scene` operation change. For a
manifest of an earlier release it is inferred until the next change. `apply` refuses to remove a track that a kept host
uses.

**Rejected:** Taking the file's version of the scene again would undo what producers changed since the take.

**Cost:** One more field and one more operation. Such a file needs `--leave-scene`, or must be exported under the scene.

**Tests:** `a_track_of_the_live_scene_is_removed_only_with_leave_scene`,
`a_host_stays_on_a_scene_that_is_pruned_or_that_other_hosts_leave`.
