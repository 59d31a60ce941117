# Leases for lag prolonged an overload

- **Found by:** an independent tester (a model), in the simulator.
- **How it showed:** a take in `gallery` froze pictures for up to 3.8 s without any fault.
- **Cause:** relays granted second copies to lagging hosts however long their own queue was, which made more hosts lag.
- **Fix:** every host refuses such a lease behind a video queue. See [standing-queues.md](../standing-queues.md).
- **Test:** `a_relay_declines_a_lag_repair_only_while_its_queue_is_long`.
