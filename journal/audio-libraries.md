# The libraries that parse peers' audio

An output parses a peer's audio while a `gain` applies or the format is converted. The host aborted on a panic, so a fault in these libraries would have taken it off the air. It now [catches those](bugs/audio-library-panic.md).

| Crate | Use | Lines with `unsafe` | Upkeep |
|---|---|---|---|
| `opus-rs` 0.1.40 | Decodes and encodes Opus | 251 | Young, with frequent releases |
| `oxideav-aac` 0.1.7 | Finds AAC's gain fields; Huffman and band tables | 0 | Young; five releases from May to August 2026 |
| `oxideav-core` 0.1.44 | Its bit reader | 11 in the crate | The same authors |
| `symphonia-codec-aac` 0.6.1 (MPL-2.0) | Decodes AAC-LC | Not counted | Established |

**Mutation test:** a separate program ran the gain and the converter on frames of 11 ffmpeg streams: AAC-LC and Main in up to 6 channels, and Opus in SILK, hybrid and CELT
modes from 2.5 to 120 ms. It flipped bits, truncated, overwrote headers and tails, and switched streams, under a release build.

| Run | Frames | Decoded or scaled | Panics | Largest allocation |
|---|---|---|---|---|
| AAC | 1,129,480 | 434,532 | 0 | 174 kB |
| Opus | 530,720 | 389,360 | 0 | 174 kB |
| Mostly Opus, with AddressSanitizer | 164,880 | 114,272 | 0, and no report | 174 kB |

The test is not guided by coverage, and proves no absence of faults. `damaged_audio_under_a_gain_never_panics` and `damaged_audio_never_panics_in_a_conversion` repeat a small part.

**Decision:** keep them. libopus itself (`opusic-sys`) would add CMake to every build. Its translation `unsafe-libopus` is unsafe throughout.
Symphonia does not expose the position of a gain field, and FDK AAC has a licence of its own.
