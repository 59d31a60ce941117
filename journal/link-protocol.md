# Link protocol: NACKs, heartbeats and keys

## Problem

A host at the reference load sends about 2,200 datagrams a second to 15 of its 39 peers. It must notice a dead parent in about 60 ms and
repair loss within the 400 ms deadline, with IP bytes at most 1.10 times the payload. IPv4, UDP and the AES-GCM tag alone cost 44 bytes
a datagram, about 0.05.

Figures are from `cargo test -p trackmesh-transport -- --nocapture` (virtual clock, 20 ms one way), changing one constant at a time.

## Decisions

| Decision | With | Without | Test |
|---|---|---|---|
| Fast heartbeats only on supplying links; 250 ms elsewhere | wire 1.083 | 1.110 with 24 ms on all links | `reference_load` |
| First heartbeat after 24 ms, above the 20 ms audio period | wire 1.083 | 1.099 with 16 ms | `reference_load` |
| NACK delay follows observed reordering | 7 retransmissions in 5 s | 4,505, and 35% more bytes | `reordering`: 2 ms jitter, no loss |
| Suspicion timeout follows the largest recent gap | 4 false suspicions a minute | 22 with a fixed 65 ms | `timeout_adapts`: idle link, 10% loss, 8 ms jitter |
| Local stalls are excluded from timeouts | no suspicion | false suspicions | `stall_of_all` |

These were decided by reasoning, not measured:

- **No positive acknowledgements.** One every 20 ms on 15 links would add about 0.02 to the wire ratio. They would reveal a one-way cut,
  so instead the end that hears nothing sets a flag, and the other end probes. The flag alone cannot cause suspicion: a host that resumes
  from a pause finds it in the buffered datagrams of every peer.
- **Packet numbers belong to the connection, not the key.** NACKs then work across a rekey, and simultaneous open needs no tie-break.
- **The minimum transit time rises slowly instead of expiring.** With a windowed minimum, the first samples after a pause of minutes
  would be the stale datagrams in the socket buffer, and their frames would appear new.

## What failed

- NACKs first stopped after 8 repetitions (1.5 s). A gap detected just before a 2.5 s outage lost its control message. They now repeat
  for 10 s, and all old gaps share one datagram.
- A clock step was first handled by shifting both minimums and keeping their sum. After a suspend, buffered datagrams approach the new
  offset in increments, and the last increment was too small to be recognized: the error was 16 ms. The first plausible round trip after
  a step now replaces both minimums, and the error is under 2 ms.

## The rules in 0.3.0

A gap in packet numbers causes a NACK, delayed by the link's recent reordering and repeated until it is acknowledged. The sender
queues the lost messages again under new packet numbers, unless they would miss their deadline. Heartbeats after the last message
reveal tail loss. A loss burst hides its own gap, so a receiver that was promised fast heartbeats reports silence, and the sender
answers with speculative copies. Retransmissions and copies are each limited to a share of the link's traffic, and copies stop while it queues.

A change of the minimum delays that could be either clock drift or delay counts as inbound delay. Each class queues at most one second of the uplink, or 1 MiB if that is more.

Parity follows a late or large video frame on a long path, if the uplink is idle.
