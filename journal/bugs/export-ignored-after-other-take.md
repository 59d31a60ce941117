# `apply` ignored an edited export after a scene was taken for another host

**Found by:** An independent tester (a model), in the fix for [old exports](old-export-ends-later-scene.md).

**How it showed:** A host still showed the scene under which the file was exported, but `apply` kept it unchanged and printed that the file changes nothing.

**Cause:** The export identified what the hosts of `current_scene` showed only by that name. Any later take changes `current_scene`, also one for other hosts.

**Fix:** The export has a digest for every host that shows a scene.

**Cost:** Releases before 0.2.1 cannot read any file that was exported under a scene.

**Test:** `an_export_changes_a_host_after_a_scene_was_taken_for_another_host`.
