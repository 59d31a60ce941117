# `manifest subscribe --priority` put a standby voice on air

**Found by** an independent tester (a model). The command changed the priority and also ended the standby.

**Cause.** An omitted `--standby` always meant false, while the other options keep their values.

**Fix.** With only `--priority` or `--quality`, the standby stays. A plain `subscribe`, or one with `--bus`, still ends it.

**Test.** `a_new_priority_does_not_put_a_standby_voice_on_air`.
