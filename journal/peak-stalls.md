# Freezes on stalling machines at the peak load

## The question

At [the peak load](peak-load.md), sessions on stalling machines froze for up to 45 s, and those of 100 hosts for 25 s. How much of that is the product's, how much the
harness's, and by what mechanism? One machine cannot answer it: its hosts, clients and emulated network share the stalled cores, and a session of 100 fills it.

The smallest cluster that can has a tenth of the peak: 12 sessions of 26 on machines of 8 cores, and one session of 100 with one host on each of 100 machines of 1 core.
Stalls are injected into chosen machines, and on some only into the cores of the hosts, or only into those of the emulator and the clients.

The full size then answers a second question, which a tenth cannot: with these fixes, do all sessions on unstalled machines keep every promise for two minutes,
and what do the leader and the links between replicas need for 4,000 hosts with media? It takes the 155 machines of the earlier runs.
