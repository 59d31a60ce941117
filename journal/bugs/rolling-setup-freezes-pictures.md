# Pictures froze while a script set up many hosts

**Found by:** An independent tester (a model). With 80 hosts and one layout every 40 ms, pictures froze for 2.2 s without a fault.

**Cause:** Segments took up to 73% of a publisher's uplink, ahead of its video. Their size and the number of their copies both grew with the audience.

**Fix:** Routes are spaced by their size, redundant copies have a budget, and second audio paths pause behind a video queue. See `../signaling-budget.md`.

**Tests:** `a_rolling_setup_of_a_voice_costs_its_publisher_no_video_frame`, `segments_take_a_bounded_share_of_the_uplink_at_any_rate_of_plans`.
