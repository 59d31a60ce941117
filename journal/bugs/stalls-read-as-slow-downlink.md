# Stalls of a lossy path, or of the host, read as a slow downlink

- **Found by** a console test under injected stalls, and predicted by a design review (by a model). A random test then showed a downlink of 45 Mbps read as 0.3 Mbps, and tracks shed for over 20 s.
- **Causes.** A probe that met a pause measured the pause as a low rate. After a stall of the host, the peers' retransmissions built a real queue, which was measured in the same way.
- **Fix.** A probe that met a pause is repeated. For 1 s after a stall of the host of over 100 ms, a queue of over 100 ms is no evidence. Both end once a queue has lasted 1.5 s.
- **Result.** Of 40 runs with 10% loss and path stalls, 6 shed something before and none now. With stalls of the receiver, 4 did and 3 do, on other seeds.
- **Test:** `stalls_of_a_process_or_a_lossy_path_shed_nothing`.
