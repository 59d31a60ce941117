# A large snapshot kept hosts from joining

**Found by:** an independent tester (a model).

**How it showed:** With 16 MB of labels, or 225,000 edits, each join failed with `Message too long`. A smaller snapshot
failed too if its download took over 12 s.

**Cause:** The host kept the WebSocket library's frame limit of 16 MiB, and counted only whole messages as signs of
life. The director gave any flush 30 s.

**Fix:** The control connection accepts 1 GiB, and arriving bytes restart the silence timeout. The director's timeout
grows by 1 s for each 32 KiB.

**Cost:** A timer of 500 ms for each connection at the host. An edit still waits behind a large message on its
connection.

**Tests:** `a_host_joins_a_session_whose_snapshot_exceeds_16_mib`,
`a_slow_download_of_the_snapshot_is_not_taken_for_silence`.
