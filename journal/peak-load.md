# The peak load

## The question

Do the promises hold with the real reports and failures of 4,000 media hosts at once, on one group in three regions?

One machine cannot answer it. A host of the real show takes 0.09 cores, and its client and emulated network 0.05 more: a session of 26 took 3.5 cores.
So 4,000 hosts need about 560 busy cores, and 32 cores hold 230 of them. `fleet` has 4,000 hosts on one machine, but they carry no media,
so they send no loss, estimate or incident, and no plan of theirs is ever tested by frames.

## The size

| Option | Result |
|---|---|
| 40 machines of 8 cores, 100 hosts each | The first guess, from a measurement without encryption, emulator or codec model. They would need 14 cores each |
| Two sessions on each machine of 8 cores | 88% CPU. The emulator is then late, and the run measures the harness |
| **One session on each of 148 machines of 6 cores** | About 60% CPU |
| A session of 100 on one machine | It needs 14 busy cores, and these machines have at most 8 |
| **The two sessions of 100 spread over the same 148 machines** | No further machine. They use the real network with added delay, kernel caps and real pool machines |

A rehearsal at a tenth of the size and the same density comes first. The steps were tested before that in 11 network namespaces of one machine.

## The second question

The first full run broke P3 and P5 in nearly every session, and the rehearsals had not. Does the fix below end that? One session
takes 0.7% of a planner worker, so no load that one machine holds fills the workers.
