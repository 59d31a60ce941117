# After a dip behind a long queue, an uplink was overloaded twice

- **Found by** a stress scenario, and traced by a model. Pictures froze for up to 4.8 s after two uplinks fell to a fifth.
- **Causes.** The drain was sized before the queue had stopped growing. Its steep end could read as jitter, and an overflow as a fast drain, and either restored the old estimate.
- **Fix.** The drain follows the queue, a long queue rules out jitter, and dropped packets did not drain. [estimate-expiry.md](../estimate-expiry.md) has the numbers, also for downlinks.
- **Tests:** `a_long_router_queue_drains_within_1300_ms_and_stays_short`, `a_steep_overload_is_shed_before_its_queue_reaches_300_ms`.
