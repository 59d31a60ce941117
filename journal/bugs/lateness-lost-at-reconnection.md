# A new connection forgot its encoder's lateness, and aired hidden media

**Found by:** A review of the previous fix (by a model) for the first two rows, and an independent tester (a model) for the others. The tester got
48 of 48 blanked pictures on air from an encoder that was 4 s late.

| Trigger | Cause | Fix |
|---|---|---|
| A restart within 2 s of the encoder falling behind, or lateness that arises between two connections | Only lateness that had lasted for three windows was stored | Punctual streams are stored too, and a frame that is 500 ms late counts at once |
| The encoder has run for 13.3 hours | Each connection extends the 33-bit time from its own first value, which is then negative | Times are compared modulo 2^33 |
| A backup encoder had the track meanwhile | One record for each track | One for each connection, up to 8 for each track |
| The UDP source port changed | The address identified the encoder | Its time does |
| The track was renamed | The track's name was the only key | Late records of other tracks count too |

**The rule:** a record has the time for which its encoder has run. An encoder that restarted after the record is behind the recorded one by at least that much.
So a stream continues a record if its lateness has grown by less, and by at most 10 minutes. Of several such records, the one with the earliest capture time wins. One of another track counts only if it needs less change than each of the track's own.
This answers the earlier objection to storing punctual streams, and replaces the address as the test for a restart. The looser rule of release 0.2.1 remains for a
track's latest late record with the same source, because it hides more.

**Failed attempt:** the record that needs the least change won. An independent tester (a model) then aired 48 of 48 blanked pictures: an encoder that lost 3 s during a restart
fitted the record of another that had started 3 s after it (`a_record_that_fits_better_reduces_no_lateness`).

The same tester showed a spare that counted as 20 s late, from the punctual record of a main encoder's earlier run. A punctual record that is not the track's newest
now explains at most 10 s (`a_spare_inherits_nothing_from_an_earlier_run_of_a_punctual_encoder`).

**Rejected:** dropping that looser rule. No restarted encoder would then inherit lateness, also with its predecessor's UDP port, but a young, late encoder that
stalls across a restart would air hidden media, which 0.2.1 did not allow.

**Forced:** MPEG-TS identifies no encoder, and two pairs of cases give the same times at the same arrivals.

| One | The other | Who loses | Test |
|---|---|---|---|
| A late encoder returns, later or less late than before | A spare that started after it, or its successor from the same source that has already run for longer | The other gets false lateness: a late `clear` | `known_issue_another_encoder_with_a_later_time_inherits_lateness` |
| An encoder restarts | It stalls between two connections for longer than it had run | The stall is forgotten. Otherwise each restart would count as lateness | `known_issue_a_stall_between_connections_that_exceeds_the_run_time_is_forgotten` |

**Cost:** `KEY_FILE.lateness` is written every 5 s for each MPEG-TS stream, also a punctual one. A spare can now inherit from a punctual encoder too, if it
connects within an hour of that one's end. A punctual record allows 0.2% of the time without a connection for drift.

**Test:** `a_restart_keeps_lateness_that_has_just_begun`, `a_restart_keeps_lateness_after_the_time_has_wrapped`, `a_new_connection_states_lateness_that_arose_after_the_previous_one`,
`encoders_that_alternate_on_a_track_keep_their_own_lateness`, `a_restarted_encoder_inherits_no_lateness_of_a_punctual_one_or_from_another_address`,
`lateness_outlasts_other_encoders_and_a_change_of_the_address_or_track`. The tester's script airs 0 of 48 pictures for each of its four triggers.

**Kept cost:** An independent tester (a model) showed that a punctual spare that is on air can take the dead main encoder's record at its next reconnection. If it had started 15 s later and the main encoder
had once stalled, each `clear` was then 15 s late; in 0.2.1 it was punctual. Preferring the newest record would air hidden media whenever a late encoder's time happens to fit it, so the greatest lateness still wins.

**Superseded** by [a stated input delay](../input-delay.md), which also ends the open cases above.
