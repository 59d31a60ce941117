# The traffic between replicas

## Problem

With 4,027 hosts, 50 changes and 150 edits a second, the leader sent each follower 8.6 Mbit/s and received 4. The manual promised 1.

I recorded every frame that three replicas received for 10 s of that load, and replayed the frames through compressors, with a flush after each.
The figures are kbit/s of payload for one follower, without TLS and TCP.

| Frames | A second | Plain | Deflate | Zstandard |
|---|--:|--:|--:|--:|
| To the follower: 460 log entries | 247 | 4,456 | 530 | 517 |
| Heartbeats and commit notices | 262 | 721 | 61 | 60 |
| All reports of a session, for each `GET plan` | 37 | 1,893 | 834 | 643 |
| To the leader: hosts' reports | 163 | 1,520 | 620 | 591 |
| The same, with the filter below | | | 620 | 155 |
| Replies to appends and heartbeats | 512 | 722 | 102 | 112 |

Entries are stored with their field names, so they compress to an eighth. Reports do not, because the low bits of each round trip are noise.

## Options

| Option | Result |
|---|---|
| Send entries without field names (reasoned) | The follower would have to encode each again for its disk, and the repeated names of hosts and tracks would remain |
| **Compress each connection** | Leader to follower: 7,200 to 1,250 kbit/s. Chosen |
| Deflate, which the program already had | As good for entries. Its window of 32 kB never holds a host's previous report, which is 380 kB back |
| **`GET plan` fetches only the reports that name a crop** | It uses nothing else of them. Saves the remaining 643 |
| **A link's round trip and loss keep their previous values within 10% and 0.2 points** | Reports: 591 to 155. The planner reacts from 20 ms and 3 points. Each report is still complete, so a lost one or a new leader needs no handling |
| Send only changed links (reasoned) | The leader needs the base of each difference, and so a protocol to ask for it |

## Result

On the wire, with all headers, the leader sends each follower 1.1 Mbit/s and receives 0.7 to 0.8. Behind links of 1 Mbit/s the appends grow and their
headers shrink, and a `blank` was accepted in 0.2 s instead of never. About 40% of what remains is the headers of 600 small packets a second (calculated).
These hosts carry no media; [with media](peak-stalls.md#the-full-size), the links carry up to 3.3 Mbit/s.

## Costs and traps

- Each connection that carries much holds a window of 1 MiB at both ends.
- The probe for paths that drop large packets was 1,500 zeros, which compress to nothing. It is now random.
- A large frame that compresses well never fills the socket, so the writer would not have yielded to the heartbeats. It now yields by itself.
- Compression before encryption lets an observer of packet sizes test guesses about nearby text, if it can also submit changes. The one secret that
  repeats on these connections is the hash of the initial token, which grants nothing.
