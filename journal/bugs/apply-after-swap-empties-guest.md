# A show file emptied the broadcast of a guest who had been swapped in

**Found by:** An independent tester (a model).

**Showed:** The seat still showed an earlier scene. After the swap and an `apply`, the guest had no subscription and no slot.

**Cause:** No operation could put a host into `hosts_on_scene` without a take or the current scene.

**Fix:** The swap exchanges that membership, with the new counterpart of `leave_scene`, `enter_scene`. Inferring it from `set_scene` would also have caught hosts whose own composition equals a scene.

**Test:** `a_file_keeps_the_broadcast_of_a_guest_who_was_swapped_into_an_earlier_scene`, and "a swap gives the guest the scene that its seat still shows".
