# Leads on links and capacity

Independent testers (models) left these observations without a repeated reproduction. Runs are simulated unless stated.

| Lead | What was tried | Outcome |
|---|---|---|
| A slow downlink in a director outage silences its host, audio included | 4 hosts, 2 Mbps, a queue of 600 ms | Reproduced: every track is lost until the fault ends, because only the planner sheds for a downlink. Open after a failed attempt: `bugs/slow-downlink-without-directors.md` |
| `other_faults_are_no_slow_downlink` holds only on its seeds | Seeds 19 to 130 | One fails, in which all uplinks fall to a fifth behind queues of 600 ms. That load is shed for a downlink on 13 of 20 seeds, before and after the changes for jitter. Open: `known_issue_slow_uplinks_of_all_hosts_read_as_slow_downlinks`. The *uplink queue* frame could serve larger sessions too, which was not tried |
| Stalls of all uplinks freeze pictures | 16 hosts that stall for a tenth of the time | [Longer timeouts](bugs/jitter-and-loss-lower-uplink-estimate.md#jitter-in-large-sessions) reduced the missed frames by a fifth. Freezes of about 1 s remain |
| A host with repeated stalls froze a subscription for 8.8 s; starved CPUs | The population `machine-stalls`, seeds 1 to 10 | Not reproduced: the longest freeze was 1.2 s. The simulator has no CPU time, and separate machines were not available |
| A host whose large datagrams are dropped opens no tunnel | Real processes | [Fixed](bugs/black-hole-opens-no-tunnel.md), also [at its start](bugs/measurement-blocks-start.md) |
| Estimates of 1.3 to 4 times a shaper's 0.3 to 3 Mbps | Read only | The estimate's floor is 500 kbps, and a bucket of 16 kB adds 1.6 Mbps to a probe of 80 ms. Together they can explain it |
| With a single remote peer, a downlink reads as the uplink, or a shallow bottleneck is missed | Read only | One link gives both cases the same reports. A fix needs a limit for each link, or a second reference such as the directors. Open |

Not examined: the exit of a paused process, the `gap` after a graceful restart, the freezes after a replacement of tracks or a new rendition, the
report of a failed link between two hosts, a tunneled host that keeps changing its shed video, and repeated `frame_too_large` messages.
