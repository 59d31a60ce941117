# The crew console

Tried by several producers at once, the console of 0.1.3 undid their changes, toggled on a double click, showed a red tally for a dead
encoder, blamed the wrong hosts for packet loss, hung in a sixth tab and died with its director. Times below are single runs of a debug
build on a loaded 32-core machine.

## Concurrent writes

| Option | Result |
|---|---|
| No `expected_version` (0.1.3, except for layouts) | Silent overwrites |
| Ask on every version conflict | Not built: any unrelated change in a live show would cause a question |
| Finer operations, such as one per slot field | Not built: they avoid lost updates, but detect no conflict |
| **Build the change from a version; on a conflict, build it again and ask only if its own value changed** | Chosen |

A layout is a three-way merge by slot and field. The version that the user saw is the one that was on the screen 400 ms before the click,
because a cell that another producer flips just before the click would otherwise be flipped back. The 400 ms is an assumed reaction time,
not a measured one. The first form also asked about a scene that had only just appeared, although the user had clicked its button.

Only a click on a source subscribes. Deriving subscriptions from the saved slots was what restored another producer's unsubscription.

## Repeated clicks

A timer alone cannot make a toggle safe: a slow second click, or another producer's first, lands on Restore. So Blank and Restore have
separate positions, and Restore clears every blank that the user saw. Each action is also disabled for 500 ms. For the same reason nothing
that appears by itself may move a button. A screenshot showed that one more header badge wrapped the header, and moved every row by 29 px,
about one row; the header now has a fixed height, alarms have their own column, and the warning is an overlay.

## Many tabs

A browser opens 6 HTTP/1.1 connections per origin, and each tab's event feed held one.

| Option | Why not |
|---|---|
| HTTP/2 | Browsers do not use it without TLS, so not on loopback or through a tunnel |
| One feed per browser, in a shared worker | Six sessions in six tabs exhaust the connections again |
| A WebSocket feed | Needs a second way to send the token, and still a heartbeat |

The console polls the session's summary every 250 ms and reads the rest when its `revision` changes, or after 1 s. The poll is also the
failure detector. It costs a replica 4 small linearizable reads a second per visible tab, and the status is read twice as often as before.

## Another replica

A read that fails, or is silent for 750 ms, makes the page request `/readyz`, without a token, from all origins that the group names. The
current replica has a lead of 250 ms. With 40 hosts, a page left a stopped director after 1.4 s, and reported a lost majority after 1.9 s.

Members' addresses are not what a browser uses behind a proxy, so the group file can list `console_origins`. A page from an origin that is
not listed uses none of them: through a tunnel, `127.0.0.1:7401` is the producer's own machine. At first a page on `127.0.0.1` also used
the `localhost` aliases, which may resolve to another socket; now only a page on `localhost` does.

## Encoders

The host core sees every frame, so it reports each stream as sending, stopped or refused. One refused frame is no alarm, but a keyframe
that is refused for its size is, because the frames after it cannot be decoded. A refused connection has no track yet, and is reported for
the host.

## Packet loss

Eight hosts, each receiving three tracks of 1 Mbps; nftables drops 10% of one host's inbound datagrams for 30 s.

| Measure | During the loss | After it |
|---|---|---|
| The sender's estimate (0.1.3) | 6 to 13% on the seven other rows, nothing on the host's | Six links still at 7 to 12% after 30 s |
| Packets counted by the receiver over 10 to 20 s, and attributed | Only that host: 5.5% after 5 s, 10.0% after 20 s | Gone within 20 s |

The same loss on its uplink gave 5.3% and 10.4%, and also named only that host. The sender's estimate weighs bytes and ages by 1/128 per
feedback, so it stands still on a link that the planner has vacated. The planner and retransmission still use it: there its long memory
keeps routes off a lossy link, and changing it needs a population of runs.

A host is named if most of its links in one direction lose packets. The host with the greatest share goes first and takes its links out of
the count, so that a sender whose peers have bad downlinks is not named too.

## Whose edit a Restore ends

Restore cleared every `blank` of its track that was in force or due within a second. With two producers, the first click
therefore ended the second one's blank, which the page had never shown.

| Option | Result |
|---|---|
| Compare the edit's author with the token's name | Producers often share one token, as with `trackmesh up`, so a colleague's blank would count as one's own |
| End only one's own edits, and others' with a second click | The first click seems to do nothing, and invites a hurried second one |
| Ask unless this tab submitted every edit that the click ends | Built first. It asked about one's own blank after every reload, and about each edit of one's own Stream Deck |
| **Ask for another token's edit, and for several edits unless all are from this tab** | Chosen. A single blank is what the user sees and means to end; a second one of the same token suggests a colleague |

A take had the same fault for layouts: it compared only the scene, not the layouts that it replaces. It now watches those too.
Two producers' new slots first got random suffixes, which made the names in `?slot=` URLs unpredictable. The later one is now renamed when they collide.
The first ten tests of `producers.test.js` all fail on 0.2.2, and passed 20 of 20 runs at a load average of 70 on 24 cores.
