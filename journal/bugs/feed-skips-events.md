# Event feeds skipped events

**Found by:** an independent tester (a model).

**How it showed:** With its replica paused, `status --follow` printed nothing for 20 s and then omitted a change, a
`blank` and a host's failure. A lagging feed omitted the last versions before `session_ended`.

**Cause:** Keep-alives came every 15 s, and the command read nothing after `synchronized`. The director discarded an
ended session's unreported state.

**Fix:** Keep-alives come every second, and the client leaves after 3 s of silence. The command then prints the missed
changes and edits, and the status. The state machine hands a session's last state to its feeds, unless their token was
revoked earlier.

**Rejected:** Retaining ended sessions in the state for a minute failed
`ended_session_disconnects_its_hosts_and_releases_its_state`: an idle group never freed them.

**Cost:** One comment a second on each idle feed.

**Tests:** `changes_edits_and_host_states_during_an_interruption_are_printed`,
`unreported_changes_precede_the_end_of_the_session`.
