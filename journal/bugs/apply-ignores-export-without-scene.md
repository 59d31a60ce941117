# An edited export did not change the hosts of a removed scene

- **Found by** an independent tester (a model), in a review of an earlier fix. `apply` kept their layouts. `--leave-scene` also did nothing with a file of only scenes.
- **Cause.** An export was recognized by its `current_scene`, and had none.
- **Fix.** An export also lists `hosts_on_scene`, so earlier releases cannot read it. With a file of only scenes, all hosts leave.
- **Test:** `an_export_changes_the_hosts_of_a_removed_scene`, `leave_scene_with_a_file_of_only_scenes_applies_to_all_hosts`.
