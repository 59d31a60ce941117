# Outputs and paths that block silently

## The log

A host has one runtime thread, so a blocked write to standard error stopped its media. One writer thread with a queue that is bounded in bytes
now serves the log, and another the trace. The panic message and the last error use it too, and wait at most 1 s: a process that cannot exit
cannot be restarted. Other commands write directly, because their output must be complete.

## TCP below an MTU of 1,500

UDP already fitted 1,280 bytes, but a manifest above one segment never arrived through a router that drops packets without ICMP.

| Option | Objection |
|---|---|
| The kernel's MTU probing | A system-wide setting that is off by default on Linux |
| Small writes | The kernel merges them, at the latest in a retransmission |
| `TCP_MAXSEG` of 1,220 on listeners and clients | Chosen. Headers take 4.2% of a full IPv4 packet instead of 3.5%, by calculation |

`host check` tested only UDP if UDP worked. It now also echoes 1,500 bytes through each director's WebSocket.

## Segmented UDP sends

quinn-udp disables segmentation only on Linux, for two error codes, and loses that send. The host instead repeats any refused send singly, and
disables segmentation if all those datagrams pass. An unreachable network fails both, and so changes nothing.
