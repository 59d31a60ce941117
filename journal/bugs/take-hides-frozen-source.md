# A source that was taken to air without frames was no freeze

- **Found by** an independent tester (a model). A guest's encoder stopped off air, and the crew took the guest's scene. Health stayed at `warning`.
- **Cause.** A host watched a subscription only after its first playable frame.
- **Fix.** It also reports the wait for that frame. The directors list it as a freeze if the publisher's encoder had stopped or was refused. An encoder that has not started is normal before a show, and stays no incident.
- **Test:** `a_subscriber_reports_how_long_it_waited_for_its_first_frame`, `a_wait_for_the_first_frame_is_a_freeze_only_if_the_encoder_had_stopped`.
