# Network emulator of the process engine

## Problem

Real host processes need caps, delay and loss below their scheduler, without root, at about 100,000 datagrams a second.

## Options

| Option | Outcome |
|---|---|
| Namespaces with netem and tbf | Not built: needs privileges, and cannot share the simulator's model. |
| Emulation inside the host | Not built: adds test code to the product and its CPU time to the measurement. |
| UDP proxy in the lab process | Chosen. Each datagram crosses the kernel twice. |

The proxy polls on a fixed tick, so that a host's send never wakes a thread. It takes send times from kernel timestamps, so
that its own stall does not look like a burst over the uplink limit. Receives are batched. Sends are not, because each
leaves through its sender's own socket and an emulated uplink emits about one full datagram per tick.

## Measurements

40 hosts on 12 cores of a 32-core virtual machine whose other cores were compiling; 4 threads and a 250 µs tick.

| Scenario | Load average | Lateness p99 | Missed frames |
|---|---|---|---|
| `relay-failure --duration 15s` | 67 | 5.5 ms | 0 of 459,784 |
| `steady` | 67 to 140 | 295 ms | 147,111 of 941,187 |
| `relay-failure` | 67 to 140 | 623 ms | 558,259 of 917,158 |
| `stampede` | 67 to 140 | 473 ms | 386,616 of 913,311 |

Each proxy thread took half a core, more than twice a host's demand. The likely cause of the failures is that a fair
scheduler starves those threads first. The proxy now runs one thread per 4 hosts (more in small runs; see `design-review.md`) on a 500 µs tick, and omits the receive
call that only confirms an empty socket. With those changes, 32 cores and a raised priority, lateness p99 was 1.9 to
10.9 ms in six runs at a load average above 100, and p50 0.4 to 0.6 ms. The changes were not measured separately.
