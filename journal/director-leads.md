# Suspected bugs of the director that were examined and not changed

Each came from a review of the code or from an independent tester (a model).

| Suspicion | What was done | Result |
|---|---|---|
| A key's change was lost by a restore | Run on three replicas | The retry saves it, once |
| A key's pending edit was dropped by a restore | The same | The retry gets 410 `edit_expired` and the command fails, so nobody is told that it applies. Applying it again could double an edit that the publisher has |
| `status --follow` across a restore | The same | It warns that changes may be missing, prints the restore and the status, and continues |
| A retry after its key was evicted is saved again | Read | As documented, after 15 minutes or 60,000 writes. Keys are opaque, so bounded memory must forget some or refuse writes, and a `blank` is never refused |
| A repeated `session create` or token creation succeeds after the session has ended | Read | It returns the first result, as documented. The next request fails with 404 or 401 |
| A race in `check_leader_log` | Read | It takes the vote and the committed ID from one sample of the metrics. A leader with at least that vote has that entry, so an old sample cannot stop a healthy replica |
| The backup's timeout of 2 minutes; a dead connection for large transfers | Read | Fixed earlier: an hour, and keepalive calls on every connection |
| A follower that lags by 1 to 3 s never becomes ready | Read | Its read now waits 3 s, as every request does |
| A new leader plans with old encoder and downlink states | Read | They are committed only with a plan, so a change that alters no plan is not. The leader uses them only for a host that has not reported, also through a peer |
| `group_recovers_within_five_seconds_of_a_full_power_loss` fails now and then | Seeds 0 to 2,999 | No failure |
| `a_dry_run_covers_hosts_that_are_not_up` fails under load | 120 runs, 24 at a time on 2 cores | No failure; the cause of the one failure is unknown |
| The simulation lacks some faults | Read | Its schedules for a grown group draw disks from before the growth, flipped bits and one-sided cuts. The availability tests make such cuts last |
| A power loss while the leader of two removes itself leaves no electable replica | Simulated after each of its entries | The other replica serves (`a_group_of_two_recovers_from_a_power_loss_while_its_leader_removes_itself`) |
| A repeated invitation lists other replicas after a replacement | Read | Its secret is the first one, and either string joins. The first list could name only retired machines |
| A replica that replays a long log wins an election | Read | A snapshot now keeps the replay near 1 s, or twice the time to write it |
| The log grows while the syncs of only `snapshot.redb` block | Read | It does, until they return; both files share a disk, whose stall stops the log too. Not run |
| A state of over 2 GiB | Read | Refusals no longer store their requests, which was the only known way to one. Not run |
| A restart of all replicas loses the session clock's lead | Read | A running host's signed reading restores it, up to the outage |
| A corrupt backup file | Read | Its CRC-32 covers the whole contents |
