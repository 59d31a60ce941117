# Yesterday's export put yesterday's guest back on air

**Found by** an independent tester (a model). The scene `interview` had another guest on Tuesday. Applying the copied file again after the take restored Monday's.

**Cause.** An equal name of the current scene counted as proof that the file was exported under it.

**Fix.** The name counts only if the stored scene has the exported content, or the file gives the host what its own scene does. The digest alone was rejected: it would let an export be edited only once.

**Test.** `an_export_under_a_scene_with_other_content_does_not_take_that_scene_off_air`.

**Cost.** An export of a host that differed from its scene changes that host once. Later edits need a new export or `--leave-scene`, as the command says.
