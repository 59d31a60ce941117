# Fuzzing depth

The four targets had run 640,000 inputs in all, from empty corpora. After 20 s their inputs were still at most 6 to 25
bytes long. `perf` showed about 70% of the time in instrumented X25519 arithmetic, because each input starts with handshakes.

## Changes

- The fuzz build patches `curve25519-dalek` with XOR. A cache behind `cfg(fuzzing)` would have kept the real arithmetic,
  but put fuzzing code into the product's key handling.
- Steps are postcard instead of `arbitrary`, which has no encoder. Each target can therefore write seeds from valid messages.
- `decoder` calls the stateless decoders without any set-up. `datagram` also replays altered datagrams and plaintexts.
- Line coverage showed that no input reached scene operations or a restarted publisher, so `director_message` gained both.

The first two were measured only together. Inputs are now longer, so the rates understate the gain. The last run is
`fuzz/run 600` on eaf04e6, with the corpus of the earlier runs, on a shared machine.

| Target | Before: inputs/s | Edges in 20 s | Last run: inputs/s | Edges | Inputs in all runs |
|---|---|---|---|---|---|
| `datagram` | 427 | 1,648 | 3,837 | 2,347 | 8.4 million |
| `peer_message` | 58 | 3,991 | 367 | 8,932 | 0.8 million |
| `director_message` | 174 | 6,077 | 1,264 | 16,035 | 2.0 million |
| `host_message` | 923 | 6,903 | 1,414 | 12,555 | 3.5 million |
| `decoder` | | | 41,979 | 20,628 | 68.9 million |

Replaying the corpora with `-C instrument-coverage` covers 91% of the lines of `transport`, 87% of `host-core`, 85% of
`planner`, 81% of `director-core` and 64% of `protocol`. `peer_message` remains slow because it steps three hosts
through every millisecond; its profile is flat.

## Findings

- A snapshot with the greatest manifest version, followed by a change, overflowed the version. A release build would have
  wrapped it to 0. The version now saturates, and host and track IDs are checked too.
- A false one: `datagram` "forged" a datagram. Keys are fixed, and the target compared against an authentic datagram,
  which libFuzzer's `memcmp` hook exposes. It has not recurred without that comparison.
