# One relay pool for all sessions

**Problem.** A relay node belonged to one session and was invited by hand, so 150 sessions needed 300 processes, invitations and ports.
Most of them idled, and a session that began to shed had none.

A pool machine runs one ordinary host for each of its sessions, and is in a session at most once. The planner's rule for one failed host
therefore covers a failed machine, with no failure domains and no planner across sessions. Options marked *reasoned* were not built.

## How a machine enters a session

| Option | Result |
|---|---|
| `add_host` and `remove_host` by the leader (reasoned) | Each assignment is a version: the crew's `expected_version` conflicts, the history fills, and `apply --prune` removes the relay |
| A second table of hosts beside the manifest (reasoned) | Planner, gateway, fences and hosts all index `manifest.hosts` |
| **A manifest host `pool/NAME` that changes no version** | Chosen. No operation can spell the name, and the API's view omits it. A host now compares a snapshot's manifest instead of its version |

The credential is a token with its own role, which inherits revocation, its witnesses, and the suspension after a restore.

**A wrong first design** used that token as the invitation in every session. A machine that hung, lost its assignment and got another would resume with
a validly signed checkpoint of a host that no longer exists. That is the evidence of a rollback, which suspends the whole group. Each assignment
now has its own secret and key, derived from the token when a heartbeat presents it, so the directors still store only hashes.

## Which machines

The committed plan already says what is shed, downgraded or unprotected, so the need costs no second planner run. The round trip is unknown until
a machine has joined. Joining all machines to measure it costs a link from every host to each, and stated regions are one more thing to get wrong.
So an unmeasured machine counts as near, and is tried once if a current relay is over 30 ms away. Load orders new assignments but never moves one,
because a session's own load would then move it back.

## Ports

| Option | Result |
|---|---|
| A port for each session (reasoned) | No copy, but 150 ports, and only one session can have TCP 443, which hosts without UDP need |
| A session ID in each datagram (reasoned) | Bytes on every link of every host, and STUN checks have none |
| Ownership by the last authentic datagram (reasoned) | Needs a result from the transport and ICE, and rules for two claims |
| **Deliver to the hosts that send to that source** | Chosen. Unknown sources go to all, within 20,000 copies a second. It copies each received datagram once; sends are direct |

A tunnel needs no session name either: its proof verifies under the key of exactly one.

## The uplink

Equal shares give each of 150 sessions 67 Mbps of 10 Gbps while most use none. One pacer for all would be a lock on every send, and would not tell
each planner what it may count on. So each session has its own limit: the max-min fair part of 1.5 times its planned load and reserve plus 10 Mbps,
which a growing plan raises with each heartbeat. Half of the rest is shared out and half stays free, so most assignments change no other share.

## Measurements

Development profile, four cores of a virtual machine that also ran all hosts, with encryption and before the single estimator.

```sh
cargo test --workspace --test api pool::measure -- --ignored --nocapture --test-threads 1
trackmesh lab run crates/lab/scenarios/pool-failure.toml
```

| Ten sessions on two machines, one hangs | Missed frames | Under 30 to 45% of stolen CPU time |
|---|---|---|
| Loopback, 30 private subscribers, four hangs | 0 of 21,033 | 38 of 19,953 |
| `pool-failure`: emulated paths, loss, changes and edits | 1 of 28,248 in one run, cause not traced | 11 to 63%, with the emulator up to 0.9 s late |
| Simulator, one such session with relay nodes, 12 seeds | 0 | |

| One machine, 150 sessions of 5 hosts | Cores | MiB | Delivered |
|---|---|---|---|
| No frames | 0.46 | 69 | |
| 0.43 Gbps | 0.95 | 108 | 98.1% |
| 1.36 Gbps | 1.20 | 147 | 99.6% |
| 1.61 Gbps | 0.92 | 211 | 99.3% |

This is the best of three runs, with 27% stolen. In the other two the 750 hosts starved, at most 0.09 Gbps arrived, and idling took 0.67 cores.
The hosts limit every row, so the machine's own maximum is unknown. Its four threads had 5.2 to 5.6 s of CPU time each, and the idle profile is flat, with 40% in the kernel.
