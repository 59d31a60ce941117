# A shed subscriber's held picture ignored a `blank`

**Found by:** An independent tester (a model). It stayed for 2.9 s.

**Cause:** Edits traveled only along routes.

**Fix:** The publisher sends its edit log to subscribers that have lost their route: each change at once for 10 s, then
every second. This needs a link between the two.

**Failed attempt:** Sending to every subscriber without a route raised an edit's cost in an existing test from under 100
to 170 bytes, for hosts that have no picture.

**Test:** `a_subscriber_without_a_route_learns_each_edit_and_no_other_host_does`.

## Without a link to the publisher

**Found by:** A review of that fix (by a model). It affects each private host.

**Fix:** For 10 s after a route drops a child, its parent keeps sending it the log's changes, and repeats them each second. The parent gets
them in the same way if it was dropped too. If the whole route is removed, the publisher sends them down that route.

**Other option:** Polling by the subscriber would cost traffic on an overloaded uplink while there are no edits.

**Cost:** A dropped subscriber that has both links gets each change twice for 10 s.

**Test:** `a_shed_subscriber_without_a_link_to_the_publisher_gets_each_edit`.

An independent tester (a model) found two cases left. A last route put the subscriber on an edge without a link, so it did not count as
dropped; a parent that is dropped itself now serves all its children. And an unsubscribed parent got no log; it now gets it for 3 s.
Sending to every output of an idle stream, tried first, changed nothing. Test: the same, and
`an_unsubscribed_parent_passes_edits_to_its_shed_child_while_that_holds_a_picture`.

## After a link fails

**Found by:** An independent tester (a model). The link to the only subscriber failed, and an `accepted` `blank` did not reach its `/v1/edits` in 5 s,
although it had a director connection. Other cuts delayed a `mask` by 2.8 s.

**Cause:** The log uses the links of the frames, so the failure that makes a reader hold a picture also keeps the edit from it.

**Fix:** While `/v1/edits` or an MPEG-TS output has a reader, the host names its video tracks that have stopped for 0.4 to 10 s to its replica, 4 times a second.
The replica answers from its own state with up to 8 hiding edits in force for each. They are listed until the log has them.

**Other options:** Sending each verdict to all subscribers costs every host traffic for each edit. Dropping the picture when the publisher is unreachable
turns each short stall black.

**Cost:** Two more control messages, and 4 small ones a second in each direction while a track is stopped or slower than 2.5 frames/s.

**Test:** `a_subscriber_that_holds_a_picture_gets_its_edits_from_a_director`, `a_subscriber_gets_the_edits_in_force_that_follow_its_held_picture`.

Another tester (a model) found two faults of that fix. Eight scheduled edits displaced a current one, so those that apply now come first
(`scheduled_edits_do_not_displace_the_current_one_of_a_held_picture`); only a track's newest 1,024 are searched. And a cleared blank stayed listed while no
director answered, so a frame at or after an edit's target now ends it too.

## Many or short edits

**Found by:** An independent tester (a model). After a link had failed, 4 of 12 masks and 4 of 5 blanks of 100 ms never reached `/v1/edits`.

**Cause:** Each answer had the same 8 edits. And the host listed only those that applied when it had the answer, which comes every 250 ms.

**Fix:** The limit of 8 now covers only scheduled edits. An answer has all others that apply or have ended within 3 s, and the host lists each
for at least 100 ms after its first report.

**Cost and limits:** Answers grow with the edits after the picture, up to the earlier bound of 2,048, of which each held picture gets an equal share.

**Test:** `a_held_picture_gets_every_edit_whose_target_has_passed`, `an_edit_that_ends_between_two_queries_is_listed_once`.
