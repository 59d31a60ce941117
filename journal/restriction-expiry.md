# Every restriction ends

## Problem

Independent testers (models) showed that a pause of 350 ms, one subscriber's stalls or one dip could shed or shrink video for the rest of a show.
The simulator missed all of it: its scenarios ended 30 s after they began, its encoders kept their bitrate exactly, and its stage never stalled.

## The rule

A restriction lasts only while the evidence that would impose it afresh recurs. Time in which the machine stalls is no evidence.
[The estimates of uplinks and downlinks](estimate-expiry.md) follow the same rule.

## All restrictions

Each time is the longest from the end of the cause, as read from the code.

| Restriction | Where | Before | Now |
|---|---|---|---|
| A raised planned bitrate | `RaisedBitrate` | Without end if the encoder sends over 100%, or if a rendition of the stage is shed; otherwise 42 s | 18 s: one mean and 12 s; 54 s if the encoder's [bursts recur](bugs/recurring-bursts-freeze-pictures.md). Neither a pause nor a keyframe request causes one |
| Excess frames use only idle uplink | `BitrateMeter` | One group of pictures; reported for 5 s | The same |
| Halved pictures | `StageSession` | 20 s, also after stalls | 2 s, and 1 s more from a quarter. 17 s after four relapses. A still picture keeps its size until the next frame |
| No keyframe of the stage for a served source | `can_replace_frames` | As long as halved pictures | The same |
| Withdrawn renditions | `StageSession` | 10 s | 1 s; 16 s after four relapses |
| The wait before a failed stage asks for a keyframe | `is_restart_due` | 64 s | 16 s |
| Requests to an idle encoder | `RequestBackoff` | 8 s | The same |
| A lower bitrate of the stage | `select_bitrate_percent` | While the queue or the admitted load needs it | The same |
| A downgrade | `upgrade_renditions` | Without end, unless both renditions and their reserves fit | One retirement for each track; two if other trees must move. Without end if the search misses the packing |
| An upgrade that has given up its preparations | `find_preparation_count` | Until the manifest changes | The same, but a joint upgrade does not depend on it. Lifting it in each run fixed 4 of 23 shows |
| A shed subscription | `admit_subscriptions` | Until a run in which it fits. A capacity change of over 4%, a link or a retirement starts one | The same |
| Capacity that is withheld for a staged subscription | `withhold_capacity` | One run | The same |
| The wait after a failed planner run | `PlanSchedule` | 16 s; 1 s after a change | The same |
| The old rendition during a switch | `RenditionSwitch` | 2.5 s | The same |
| A repair lease, at its holder | `review_lease` | Until the parent has been timely for 0.15 to 2.4 s. Each late frame restarts that | The same |
| A repair lease, at its supplier | `position.rs` | 1 s | The same |
| A supplier that declined or stalled is avoided | `Upstream` | 0.7 s | The same |
| Video that a slow downlink has paused | `relay/downlink.rs` | 0.3 s | The same |
| A second path of audio | `second_path.rs` | 5 s | The same |
| No second paths after a dip or a stall | `HOLD_DOWN_TIME` | 5 s | The same |
| Quarantine of a peer | `quarantine.rs` | 60 s after its last forged frame. Its authentic frames are used meanwhile | The same |
| Slower verdicts after a change of a host's status | `liveness.rs` | 3 s | The same |
| An unused pool machine stays | `leader/pool` | 60 s | The same |

## Options

### The raised bitrate

| Option | Result |
|---|---|
| Measure in timestamps | Not built. The host assigns them on arrival if the encoder states none |
| Discard a mean that overlaps a stall | Not built. The late frames count in the *next* mean, and an encoder's own stall is invisible |
| A hold that doubles from two means | Not built. Once disturbances cause no raise, only the encoder does, and 16 s plus one mean exceeds 20 s |
| **Also require the mean with its predecessor; hold for 12 s** | Chosen. It needs no detection of stalls |

### Halved pictures

| Option | Result |
|---|---|
| Only a shorter, doubling hold | Not built. A machine that stalls every few seconds would keep small pictures for good |
| The median time of a job | Not built. Under a CPU quota most jobs are fast, although the stage does lack time |
| **Leave out each job's longest wait; a doubling hold** | Chosen |

With 26 hosts of `real-show` on processes, seed 41, and all cores blocked for 60% of 6 s, the full quality share was 0.24, 0.45 and 0.76 in the tester's runs.
It is now 0.78, 0.85, 0.67, 0.85 and 0.81 on a busy machine, with the changes of the next section and those of the estimators. This change alone gave 0.87 in one run.

### A stalling publisher

One publisher with three renditions in the simulator, 20 s, means of 10 seeds. Cells give the share of the pictures that arrive decodable. These seeds also chose the values.

| Stalls | Audio | Neither | A: exclude the host's stalls from the backlog | B: skip frames over 280 ms old | A and B | **A, and skip by age plus 12 ms for each pending job** |
|---|---|---|---|---|---|---|
| 10%, up to 160 ms | 0.999 | 0.997 | 0.999 | 0.997 | 0.999 | 0.999 |
| 30%, up to 160 ms | 0.999 | 0.944 | 0.963 | 0.944 | 0.963 | 0.963 |
| 60%, up to 160 ms | 0.999 | 0.774 | 0.760 | 0.774 | 0.760 | 0.760 |
| 10%, up to 600 ms | 0.95 | 0.870 | 0.863 | 0.877 | 0.896 | 0.924 |
| 50%, up to 600 ms | 0.80 | 0.408 | 0.361 | 0.434 | 0.446 | 0.537 |

On 10 fresh seeds, the last column is 0.998, 0.955, 0.752, 0.921 and 0.531.
Video cannot reach the share of audio. At 60%, a picture of 720p takes the stage 43 ms of every 33, and each loss also costs the pictures up to the next keyframe.
A lower limit for the backlog (120 ms) gained 3 points there, but halved the full quality share at 30%.

### The downgrade

I expected one cause, the overlap of both renditions. The tester's case had a second: the source's second subscriber needed a reserve that did not fit.

The planner alone, on 4,000 tight shows with private hosts and uneven uplinks. Of those that served every target, these did not after dips:

| Change, cumulative | Shows |
|---|---|
| None | 194 of 2,236 |
| A source counts toward a weak publisher | 208 of 2,327 |
| All subscribers of a track move at once | 23 of 2,338 |
| Also oversized ones, other first children, and moves of other tracks beforehand | 16 of 2,369; 67 of 9,622 on 16,000 further shows |

| Rejected | Why |
|---|---|
| Always interrupt the subscribers for one retirement | The stage changes renditions at one frame, so it is needless. With declared renditions it froze a tight session for up to 1.8 s |
| Step down to the lowest rendition first | Not built. It is visible, and a planner without memory could repeat it forever |
| Take the publisher's reserve | Not built. It trades other tracks' protection for quality |
| Moves of other tracks also for declared renditions that can overlap | Not kept: 111 instead of 115 of 2,350 such shows stayed downgraded |
| Moves of other tracks without a check of their protection | 9 of 12,000 shows oscillated: the move dropped a backup, and the next run restored it |

Three of 26,000 shows never settle, also without joint upgrades: the relay nodes above an unprotected subscriber change in turn.

The first two changes, with those of the publisher, raised the full quality share of `real-show-small` from 0.936 to 0.947 on 24 fresh seeds. Its decodable freeze
went from 788 to 749 ms and its broadcast rate share from 0.938 to 0.935, both within the noise. `real-show` and `gallery` were identical on 3 seeds.
With all of them, a planner run without a change took 15 instead of 3 ms in overload (development profile), so the search there now tries no other first child.

## The property

`a_disturbed_show_returns_to_the_service_of_an_undisturbed_one` plays 3 to 5 hosts with and without disturbances. A publisher has 1.3 to 2.5 times its first copies.
The recovery time ends with the last 250 ms in which a subscription had no decodable frame, or a worse rendition or size than without disturbances.

| Seeds | Shows that fit | Within 1 s | 3 s | 5 s | 10 s | 20 s | Not recovered |
|---|---|---|---|---|---|---|---|
| 100 to 699, after the first fixes | 595 | 445 | 536 | 576 | 586 | 586 | 4 estimates, 5 plans |
| 2,000 to 2,999 | 995 | 771 | 924 | 975 | 989 | 990 | 5 plans |
| 5,000 to 5,999 | 994 | 820 | 946 | 986 | 989 | 991 | 3 plans |
| **7,000 to 7,999, the final code** | 997 | 798 | 929 | 988 | 995 | 997 | None |

The four estimates had met another program's upload. Two plans of the second row kept subscribers on the source after the stage's renditions had returned, and so kept others shed.

The last row is partly luck. Seeds 446, 2,686, 2,825, 5,386, 5,553 and 5,713 still end one rendition lower, which is about one show in 500.
In the three that I traced, the publisher has room for its first copies and a reserve, but not with the trees and backups that the disturbance left. Only a search over whole plans would find the others.

The goal of 3 s is missed by 7% of the shows; I did not trace those. The hold after a relapse and the wait for an encoder's keyframe (2 s) each suffice for it.
