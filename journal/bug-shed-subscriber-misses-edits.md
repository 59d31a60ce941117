# A shed subscriber's held picture ignored a `blank`

**Found by:** An independent tester (a model). It stayed for 2.9 s.

**Cause:** Edits traveled only along routes.

**Fix:** The publisher sends its edit log to subscribers that have lost their route: each change at once for 10 s, then
every second. This needs a link between the two.

**Failed attempt:** Sending to every subscriber without a route raised an edit's cost in an existing test from under 100
to 170 bytes, for hosts that have no picture.

**Test:** `a_subscriber_without_a_route_learns_each_edit_and_no_other_host_does`.
