# A working host stayed down, and a dead one stayed up

**Found by:** An independent tester (a model). A host stayed `down` after a 1:1 vote, and after moving behind a NAT that
left it 2 of 5 links. A crashed private host stayed `up` without a relay node, so edits waited for its answer.

**Cause:** A return needed a strict majority, and a lost link voted for the rest of the incarnation. A silent host went
down only if a neighbor reported, and a private host's only neighbors are relay nodes.

**Fix:** A host that reports wins a tie. A lost link casts no vote once a host that is connected to the voter still reaches
the subject 1.5 s after the loss. The two sides of a partition are not connected, so one of them still goes down. A silent host
without any up neighbor goes down.

**Cost:** A host that loses most of its links is still down for up to about 4 s, on dormant routes. A new leader does not know
when a link was lost, so while reports are missing it waits up to 600 ms before it counts such a link.

**Test:** `down_host_returns_on_a_tied_vote`, `host_that_keeps_a_minority_of_its_links_is_up_until_it_crashes`,
`crashed_private_host_goes_down_without_a_relay_node`.

The freezes in that time are in `starved-hosts-wait-for-each-other.md`.
