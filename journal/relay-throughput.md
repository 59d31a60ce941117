# What one core forwards, with encryption

The goals are 5 Gbps on one relay core and 4.5 CPU seconds for each delivered gigabit. Both are missed.

## One relay core

One relay node is pinned to a core of an idle 32-core AMD EPYC virtual machine. Four private publishers send tracks of 3 Mbps to 36 private
subscribers on loopback, so every copy passes it. Release builds, three alternating runs of 6 s. The builds were steps between 0.2.2 and 0.3.0, and their commits are not kept.
Commit 6d3465b has the binary heap.

| Build | Core share at 3.59 Gbps | Delivered of 5.34 Gbps offered | Delay p99 then, ms |
|---|---|---|---|
| Without end-to-end encryption | 0.68, 0.69, 0.74 | 3.72, 4.06, 3.57 | 34, 22, 18 |
| With encryption and the new estimator, and still the binary heap | 0.70, 0.72, 0.71 | 3.93, 3.80, 3.84 | 66, 58, 81 |
| **The same with a queue of runs** | 0.67, 0.74, 0.79 | 4.24, 4.35, 3.27 | 14, 11, 26 |

A relay decrypts no frame, and encryption costs it nothing measurable. The rest of the offered load is shed. The last run of the third row also shed
3% at 3.59 Gbps; its cause was not traced.

On a loaded machine, where the relay of 0.2.2 fell behind, the binary heap of each link's messages took 38 to 47% of its time. The fragments of a frame share
their priority, so each link now queues runs, in the same order. We expected that share back as throughput. But the heap is deep only behind a backlog:
below saturation the change gains nothing, and at saturation the median gains 10%, which is within the spread of the runs.

The profile is now flat: link encryption 15%, the copy into the kernel 8%, `memmove` 3%, writing frames 3%, and the send queue 4%. The kernel's share includes delivery on loopback.

## An ordinary host

`trackmesh lab run steady --seed 2 --duration 5s`, three alternating runs, while the hypervisor delayed the machine's cores:

| Build | CPU s/Gbit | Wire bytes for each payload byte |
|---|---|---|
| Without end-to-end encryption | 7.31, 7.11, 6.84 | 1.148 |
| With encryption | 7.58, 7.40, 7.72 | 1.160 |
| With the queue of runs too | 7.16, 7.91, 7.44 | 1.159 |

Encryption adds about 5%. Most of the gap to the goal preceded it. The kernel has two fifths of a host's time, and no function in user space over 3%.
The [second audio path](audio-second-path.md) adds small datagrams and is the first suspect, but was not measured by itself.
