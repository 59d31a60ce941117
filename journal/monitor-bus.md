# The monitor bus

## Problem

The program mixed every audio subscription that was not on standby, so a producer's cue went on air, and the next take deleted a standby one.

## Who labels a frame

A host delivers by the route alone, so it gets frames before it knows of the subscription, and may not learn of a change of bus for as
long as it reaches no director. Its own manifest is therefore not enough. The publisher lists the monitor-bus members in each segment,
and a frame is on the monitor bus if either end says so, or if it was captured before the receiver applied the return to the program.
A bus in the route would have needed a new plan for each change, and would be late by that.

A return to air waits for the delay of the input; see [breaks](breaks.md).

## Clients that know of no buses

| Client | Rule |
|---|---|
| Mixes all of `/v1/frames`, or each track by name | It gets no monitor frame without `?bus=monitor` |
| Repeats `subscribe` to change a priority | An omitted `bus` keeps the current one |
| Stores the current subscriptions as a scene | The same, decided when the scene is stored |

Deciding at the take was rejected: a scene stored before a break could then never return the voices to air.

## The first word

Talking subscribes the listeners, and stopping unsubscribes them. On loopback, with three replicas on a loaded machine, the first delivered frame
was captured 22 to 43 ms after the request (20 trials). A real network adds the paths from the crew to a director and back. That is less than a speaker
takes to start, so listeners are not kept on standby, which would send every cue to all of them.

## Encoding

Digests of stored requests hash the positional encoding, in which `quality` was last and omitted at its default. `bus` follows it, and
`quality` is written whenever `bus` is. A request without `bus` keeps its bytes.
