# Bridging a failed link

## Problem

When two networks lose each other, a subscriber's parent, its backup and every other member of a small route can all be on the far side.
Repair asked only members. In `peering-failure`, audio and video froze for the whole 10 s of the cut, and 26 to 49 subscriptions were shed
(simulator, seeds 1 and 2). A plan cannot meet the gate of 1 s for audio by itself: the directors ignore link outages under 1 s, and an idle
link takes 700 ms to time out. The first plan that avoided the cut came 1.7 s after it.
That conclusion was wrong: [a later change](network-cuts.md) of the directors' wait met the gates without bridges.

## Options

| Option | Objection |
|---|---|
| A planned backup that reaches both sides | The planner cannot know which networks will part. Each route would need a standing extra copy |
| A lease from a host outside the route, which takes its own lease | That host needs a position in every successive route. Admission, revocation and the rules against cycles all assume membership |
| Tunnel the link's datagrams | The estimators would read the third host's queue as the link's, and the directors would never learn of the cut |
| Pass the link's messages through a third host | Chosen. The edge stays the planned one, so it needs no new rule for cycles or precedence. Each hop retransmits by itself |

Only the last was built.

## Design

Both ends of a suspected link that a route needs send a probe through every reachable peer. The first host through which a probe or reply arrives
becomes the bridge. The parent then sends its recent frames again. A dead peer answers nothing, so the search slows to 4 probes in 500 ms.

**A wrong guess:** that fragments could be 8 bytes shorter, to leave room for the header. Segmentation offload and the black-hole detector both
depend on exactly full datagrams. A bridged fragment therefore travels in two halves, and other traffic is unchanged.

**What failed:** taking the fastest path, with a bridge that drops probes while its queue exceeds 60 ms. The few central hosts won most searches
(one got 28 of about 190), queued video for 365 ms, and lost all their bridges at once. Those moved together to the next host. Audio missed no frame,
but pictures froze for 1.4 to 1.7 s. The sender now claims its bitrate. A bridge admits claims up to 60% of its unused budget and refuses the others,
whose senders move to the next fastest host while the first still forwards.

A bridge can forge the sender's name, so it carries only the messages of streams, and only for a link that the receiver itself finds silent.
Frames, segments and edit pages are authenticated end to end.

**What also failed:** a refused bridge without a successor kept forwarding. It delivered five frames in six, so its receiver never starved, and the
offload that used to repair it never started. The sender now declines video on such a bridge and keeps the audio, so the ordinary repair runs.

## Results

`trackmesh lab run NAME --engine sim --seed N`, before that last rule. No run shed a subscription or missed an audio frame.

| `peering-failure`, seeds 1 to 3 | Missed frames | Decodable freeze |
|---|---|---|
| Bridges with claims, and relays in the plan | 33, 107, 30 | 900, 1,100, 633 ms |
| Also keyframe requests up the tree after 300 ms of the publisher's silence, and the new estimator | 7, 39, 8 | 467, 567, 467 ms |

The second row has two changes. Before it, a request for a keyframe went into the cut link, which was not yet suspected, and was repeated 500 ms later.
The remaining misses queue at the first bridge before its refusal arrives. The goal of 300 ms is not met.

## Why they were removed

The code of the bridges is not kept. Its first version was judged only on `peering-failure`. The lab's tests then showed that it harms
every case in which a link is suspected for another reason than a cut:

| Test | Failed runs of the first version | Stored rate |
|---|---|---|
| `a_host_that_keeps_one_of_four_links_resumes_within_2_s` | 267 of 400, with freezes of up to 5.3 s | 0 of 400 |
| `repair_does_not_overload_stalling_uplinks` | 39 of 50 | 6 of 50 |
| `uplink_stalls_that_get_hosts_declared_down_stop_no_track`, at most 20 missed frames | 20 of 40 | 0 of 40 |
| `stored_schedules_keep_their_failure_rates` | 7 of 184 | 5 of 1,840 |

In the first, the one remaining link is the bridge for three others, and saturates. After a stall, the likely cause is that a bridge opens for a link that is about to return,
and its copies of recent frames meet the backlog. The second version was not run on these tests. A next attempt should open a bridge only after the ordinary repair has
failed, and only for a peer that others still hear.

The first test's cause is capacity: with uplinks of 12 instead of 4 Mbps, 11 of 12 seeds missed no frame. The bridge sent 3.93 of its 4 Mbps, and its best-effort video
expired in the queue. A last attempt added three rules to the second version: a host with a queue of 200 ms refuses claims, a refusal holds for 5 s, and a publisher that has only bridges
still advertises to other members. It froze for 2 s or more on 9 of 60 seeds, so it was not merged.

Without directors, a bridge in a three-host session hid a cut in one or both directions without a missed frame (6 seeds each), and replacing a hung bridge froze for 100 to 140 ms.
