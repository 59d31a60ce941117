# A host that the current scene gained was taken off it

- **Found by** an independent tester (a model), in a review of an earlier fix. `apply` reset its layout after the scene was stored again.
- **Cause.** Only `take_scene` added to `hosts_on_scene`.
- **Fix.** `set_scene` of the current scene does so too.
- **Test:** `a_host_that_the_current_scene_gains_keeps_its_composition`.
