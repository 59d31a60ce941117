# Keeping stale frames out of the local API

## Problem

The host core drops frames at their deadline, but TCP buffers on either side of it hold frames
without aging them. A stalled reader, or a paused host, could turn those into a late replay.

## Readers

All readers share one ring of 2,048 frames, and each checks a frame's deadline when it takes it. A
reader derives `gap` from the sequence numbers that it has seen, so overflow, expiry and a late start
need no separate bookkeeping.

The kernel's send buffer would still grow to megabytes. On Linux the listener sets
`TCP_NOTSENT_LOWAT` to 16 KiB. A small `SO_SNDBUF` was not tried there, because loopback segments are
64 KiB and a buffer of one or two would wait for delayed acknowledgements; other systems use it. The
test `stalled_readers_lose_expired_frames_and_delay_no_other_reader` bounds what remains, which is
the reader's own receive buffer.

## Publishers

A frame without `timestamp_us` is stamped on arrival. The first version would therefore have
published, as new, every frame that an encoder wrote while the host process was stopped. Requiring
timestamps would break the simplest clients. Release 0.1.3 took a timer that was over 250 ms late
as a pause, and withheld such frames for the next 100 ms. Shorter pauses went unnoticed, and their frames counted as new.

| Option | Consequence |
|---|---|
| Kernel receive timestamps | TCP gives one for each read, not each message, and not on every platform |
| Each connection polls a timer, to know when its socket was last empty | About 250 wake-ups a second for each stream, also without a stall |
| Backdate the timestamp | A backlog would share one timestamp, and a frame captured after a `blank` could precede its target |
| The driver marks every connection when its own timer is 3 ms late | Chosen. Until its socket is found empty, a frame's age counts from the driver's previous run |

Six processes on loopback; the publisher was paused 45 times for 240 ms, with 4 ms or 300 ms between pauses. One run each:

| | Frames delivered | Oldest | Greatest excess over `delay_us` |
|---|---|---|---|
| 0.1.3 | 1,373 | 619 ms | 256 ms |
| Chosen | 926 | 382 ms | 18 ms |

The age is an upper bound, so a frame written at the end of a pause is dropped like one written at its start. Frames with a
timestamp in the past keep their exact age.

## Connection attempts to the directors

1. One attempt at a time, with a timeout that doubled from 1 s. After a path became 5 s slower, a host had no
   routes for about 20 s.
2. Overlapping attempts, at an interval that grew with their number to spare overloaded replicas. That case then
   took 11 s. But after a silent outage, hosts returned up to 2.1 s after the first saved change, and new
   subscriptions in `director-outage` started 1.1 to 1.7 s late. The simulator models its own reconnection, and
   did not show it.
3. One attempt each second in the same loop. That was worse, with a freeze of 4.8 s: the loop slept after each
   failure, and up to 12 stale attempts failed together when the replicas returned. The interval had been the
   wrong diagnosis.
4. **Chosen:** one attempt each second, and a failure only moves the next attempt earlier.
