# A changed list of renditions delivered timestamps twice

**Found by:** An independent tester (a model). `update_track` put a rendition with a slower encoder at a subscriber's index, and 1 to 3 pictures repeated.

**Cause:** The stream kept its previous encoder's last sequence number, so the new encoder's earlier pictures got new numbers.

**Fix:** They get the numbers of the same pictures, and are not sent again. The first one that is sent has `gap`.

**Test:** `a_slower_encoder_at_the_same_rendition_index_repeats_no_timestamp`.
