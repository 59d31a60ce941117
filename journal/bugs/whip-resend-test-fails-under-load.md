# "OBS resends lost packets" failed on an overloaded machine

**Found by:** A run of the web tests on a heavily loaded machine. Its output was not kept, so the cause below is one that reproduces, not a trace of that run.

**Cause:** A deadline of the product, and no race. The host waits 70 ms for a lost audio packet, from the next packet on, and str0m sends the NACK within 33 ms.
A pause of the host or of the test's process for about 40 ms within that time makes the host give up the packet, and report the loss as it should.

| Pause after the packet that follows a dropped one | From the drop to the resend | Runs that passed |
|---|---|---|
| None, with six runs on four cores | 20 to 62 ms | 6 of 6 |
| The test's process, 20 ms | 44 to 57 ms | 1 of 1 |
| The test's process, 80 ms | 118 to 152 ms | 0 of 2 |
| The host, 80 ms | 106 to 147 ms | 0 of 2 |

**Not changed:** a longer wait would take the delivery deadline from all later audio. A test that excused a late resend would also excuse a late NACK.
It now [excuses only the time that a hypervisor steals](../stalled-machines.md).
