# `apply` of an old export took a later scene off the air

**Found by:** An independent tester (a model), in the fix for [exports without a scene](apply-ignores-export-without-scene.md).

**Cause:** A host counted as exported on its scene if the file listed it and neither the file nor the manifest had a `current_scene`, whichever scene it showed now.
An equal `current_scene` also covered hosts that this scene does not have.

**Fix:** `current_scene` covers only the hosts of that scene. For any other host on a scene, the export has a digest of what it showed, which must still match.

**Cost:** For such a host, an export of 0.2.0 needs `--leave-scene`, as does a second edit of one export.

**Test:** `an_export_changes_a_host_only_while_it_shows_the_scene_of_that_export`.
