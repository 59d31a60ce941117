# An outage between a renewal and its verdict silences the track (open)

**Found by:** An independent tester (a model). A cut-off publisher has a pending `gain`, and the directors fail 20 ms after its renewal. It withholds that track until they return.

**Why the publisher must wait:** The renewal lists the edit as pending. In one run the directors then save `refused`, in another `indeterminate`, and in both they fail before any host hears of it.
The publisher gets the same messages in both. P4 forbids the edit on its frames in the first, and requires it in the second, even for a `gain`. P5 states this exception.

**Why the verdict follows the renewal:** A subscriber's answer shows which frames lack the edit only once it has fenced the old incarnation, which the renewal asks of it. That takes one round trip, or the timeout of a silent subscriber.
Saving `indeterminate` together with the renewal would close the window, and give up each `accepted` and `refused` that the subscribers can prove. I did not build that.

**Test:** `known_issue_a_director_outage_can_begin_between_a_renewal_and_its_verdict`.
