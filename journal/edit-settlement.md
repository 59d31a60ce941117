# Settling an edit whose publisher does not answer

The fences and the restart survey have changed since; see [bugs/edit-accepted-beside-ended-process.md](bugs/edit-accepted-beside-ended-process.md)
and [bugs/late-edit-accepted-after-restart.md](bugs/late-edit-accepted-after-restart.md).

A verdict must never contradict a delivered frame. `indeterminate` keeps the edit in force, so it is
wrong if any frame at or after the target is delivered without the edit. The first design committed it
once the publisher was down and no survivor had seen such a frame. Reasoning found two holes.

**A down publisher can return.** After a pause or partition it continues its incarnation, and may send
unedited frames before it hears from a director.

| Option | Consequence |
|---|---|
| Stay `pending` until it restarts | Safe, but the edit of a dead host never settles |
| Subscribers withhold its unedited frames | State on every subscriber, and a message to release it |
| Suspend its links until it acknowledges the verdict | An acknowledgement, and a second handshake within one incarnation |
| End its incarnation after 2 s | Chosen: it reuses fencing and joining, and affects only a host that fails with an edit in flight |

**An answer can be out of date.** A subscriber that saw nothing may receive a frame afterwards. A query
therefore names a revision, and its replica sends it only after the updates up to that revision. "Nothing
seen" counts only if that revision includes the end of the incarnation, and the first such query waits
one delivery deadline for frames in transit.

The cost is time. On the tests' virtual clock a restarted publisher gets its verdict after 400 to 450 ms,
and a crashed one within 3 s.

**A subscriber without a director connection** could not be asked, so the edit stayed pending and the
restarted publisher withheld the track for as long as that lasted. A timeout would risk a wrong verdict. Such
a subscriber is up because peers reach it, so in 0.1.3 the restarted publisher asked its peers and forwarded the answers.
The subscriber now answers [through a peer](control-proxy.md), which made that exchange unnecessary.

**Ending the whole incarnation cost too much.** Its peers closed their links, so a host that returned without its own
director link, or during a director outage, also lost its subscriptions until it could join again: 9.5 s in one simulated schedule.
Only the incarnation under which it publishes now ends. It keeps its links, learns of the renewal through any of them, and
restarts its publisher from a snapshot. Joining through a peer was the alternative, but the commit of a join closes the link that
would carry its reply.

**The only witness can fail too.** Campaign seed 1529 delivered an unedited frame to a subscriber that then
crashed during a director outage, and the verdict was `indeterminate`. Hosts keep nothing on disk, so no
protocol recovers that evidence. The checker now binds this verdict to surviving subscribers only.

**The same holds for a partition.** A publisher and a subscriber that reach each other but no director must keep
exchanging frames (P5), and cannot tell that from an outage of all directors. The directors cannot tell it from two crashes.
Waiting for both would withhold a restarted publisher's track for as long as any subscriber stays dead. So the verdict is
`indeterminate`, which claims nothing about those frames, and never `accepted` or `refused`.

## A process that was replaced in a partition

0.1.3 answered `accepted` for a replacement process while the old one kept sending to a subscriber that was cut off with it.

| Option | Consequence |
|---|---|
| The minority side of a partition withholds its frames | With three hosts, the cut-off pair is the majority. It also breaks P5 for two failures. |
| Every edit is `indeterminate` while any host is down | One guest's closed laptop would change every later verdict of the show. |
| Track, for each ended incarnation, which hosts have confirmed its end | Chosen. The verdict is `indeterminate` only while one has not, and names it. |

A crash and restart looks the same to the directors, and is far more common. So a host locks a file beside its key, and joins with
that file's creation time: the same value twice proves that the earlier process is gone, and nothing needs confirming.
The independent check then removed the partitioned subscriber, which took it off that list while it kept delivering. A removed
host therefore counts until the publisher has confirmed the removal, or the replaced process has reached a replica. If both machines are
gone for good, that publisher's edits stay `indeterminate` until it is itself removed and added again.
A confirmation carries the newest timestamp that the host received, because a late one must not turn earlier frames into `accepted`.

## Timestamps of an earlier incarnation

Campaign seed 10987 broke P4: a publisher's clock had jumped 1 s ahead, it restarted, and it accepted an
edit whose target its previous process had already passed. The first design assumed that a process is
at most 150 ms ahead of the director, which a clock step or an encoder's timestamps can violate.

- Raising the margin to the 10 s that a frame may lead would refuse every edit for 10 s after a restart,
  and still not cover a larger clock step.
- Storing the newest timestamp would give hosts a disk that can be rolled back.
- **Chosen:** each peer tells a restarted host the newest timestamp that it received from it, and the host
  defers decisions until all have answered or 1 s has passed. Only delivered frames can contradict a
  verdict, and the peers are the ones that know them.

## The lead of a stopped process

Frames could lead the clock by 10 s, so a process that stopped without a report might have sent 12 s ahead. Waiting that long after every crash was
too costly, so the leader ignored the process's own readers, and could report `accepted` for a frame that they already had. Publishers now hold a frame
until its timestamp, or at most 500 ms before it. The bound is therefore 1 s, with an undetected clock jump, and applies to all readers: the exception is deleted.
An edit whose target is within 1 s of the join that follows a crash is `indeterminate`, and in force.
Test: `an_edit_is_not_accepted_within_the_frame_lead_of_an_unreported_stop`.
