# Outcomes, names and memory of crew requests

## One key, one outcome

0.1.3 stored only successes. An attempt that waited on a paused replica could be saved after its retry had been refused.

| Refusal | Final? | Why |
|---|---|---|
| By the state machine: invalid, conflict, not found | Yes, stored with the key | A later state could accept the same request |
| The cost limit of a change | Yes; moved from admission into the state machine | It depends on the manifest, which differs among replicas |
| Malformed body, value out of range | Yes, without storage | Every replica refuses the same request |
| Rate or memory limit, no leader | No | Storing it needs the log write that the limit prevents, and clients repeat these with the same key |

The keys of a session that has ended or never existed are kept for 15 minutes under its name. Otherwise a delayed attempt would
change the next session of that name.

## Names

Normalizing all input to NFC would have made the decomposed names of stored sessions unreachable, and would have broken encoders that
publish under the spelling with which they added a track. So the first spelling stays, an exact match wins, and the director
replaces other spellings before hosts see a change. Refusing all invisible characters would have refused emoji sequences, Persian
and Japanese variation sequences; they are only ignored in comparisons.

## Applying a show file under a live scene

A three-way merge needs the file that was applied last. The composition before the scene is no substitute, because it includes
changes from the console, and a difference from those would again wipe the scene. `apply` therefore leaves the hosts that show a
scene alone and names them. An export records its current scene, so a file that was edited from one applies in full.

Changing `private` used to remove and add the host, which ended its edits and invitation and needed `--prune`. `update_host` ends
only its incarnation.

## Memory

One viewer token requested a manifest of about 8 MB on 200 connections and read nothing; debug build against the 0.1.3 release,
one run each, 32 cores.

| Resident size of the replica | 0.1.3 | Now |
|---|---|---|
| Before | 90 MiB | 111 MiB |
| 200 unread responses | 1,826 MiB | 361 MiB |

A fixed number of requests per token would have refused 40 consoles that share one, so the limit is in bytes. A response is
metered after it is encoded, because its size is unknown before; the worker threads bound how many are encoded at once. A share
of the free budget alone was not enough: 50 tokens that filled their shares in turn left nothing for the next, so each token may
always hold one body. Hyper must send from the body's own buffer, or the reservation would end while a copy is still queued.
