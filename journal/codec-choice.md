# Decoding and scaling in the media stage

## Problem

With renditions by slot, nearly every picture passes through the stage. OpenH264's decoder returned wrong pixels without an error for 25 of
211 valid streams: scaling lists at quantizer 51, CAVLC with temporal direct prediction, and long-term references. One 1080p30 source with three
renditions also took more than a core.

## Decoders

Streams that are bit-exact against ffmpeg 9, and the CPU time for 1080p at 6 Mbps, from a prototype:

| | OpenH264 | `rusty_h264` 0.17 | `rust_h264` 0.6 | libavcodec |
|---|---|---|---|---|
| 32 of x264 | 16 | 30 | 32 | 32 |
| 78 JVT conformance streams | 49 | 66 | 78 | 78 |
| 97 public samples | 89 | 95 | 97 | 97 |
| Silent errors | 25 | 3 | 0 | 0 |
| ms per picture | 13 | 13 | 22 | 6 to 7 |

`oxideav-h264` took 56 ms. Linking libavcodec would make a fresh clone depend on system headers. So the stage loads it at run time, and falls back
to `rust_h264`. The tests require byte-identical outputs from `rust_h264` and from libavcodec 59 and 63. Versions 58 and 60 to 62 passed the tests of recovery points once. A
library must decode a test picture before it is used.

**Decode order.** The host flushes single pictures that wait too long for B-frames, and libavcodec cannot do that.

| Option | Result |
|---|---|
| Its own output order | Drops up to 9 pictures without a declared reorder depth, or holds up to 15 with `strict=1` |
| Declare a depth of 0 in the SPS | By its source, it then drops each B-frame as out of order |
| Take each picture from the `get_buffer2` callback | Chosen. No delay and no copy. The field's offset differs by version, so it is found by its default value |

Both decoders predict from an older picture if a reference is lost, so the stage checks `frame_num` itself. libavcodec reports missing macroblocks
only in its log. `rust_h264` does not report them; see [Truncated frames](#truncated-frames). It also accepts the wrong stand-in references at a
recovery point of a B-pyramid, so the decoders disagreed until the slice headers, not a decoder's error, started the second attempt.

Without a declared depth, the stage lost 3 to 8 pictures while it learned the depth. Always holding the most that the SPS allows would delay streams
without B-frames. Now a picture waits only among the first 16, or while the timestamps leave room for another one before it.

## Truncated frames

`rust_h264` reads zeros past the end of a slice, ignores errors in all but a picture's first slice, and does not count macroblocks. It exposes neither its read position nor that count.
A scratch program cut the last frame of six x264 streams (P, B and intra pictures, 4 slices, CAVLC; 184p and 720p) at 1,218 offsets:

| Option | Accepted truncations | |
|---|---|---|
| None | 1,006 | |
| Look for pixels that are still zero in all planes | 956 | It finds each missing slice and each CAVLC case. With zeros, CABAC decodes garbage to the end of the picture |
| **Also append 512 bytes of ones to each CABAC slice** | 4 | Two of them lost under 4 bytes. ffmpeg accepted 1 of 152 |
| Decode twice, with different suffixes | Not built | It doubles the CPU time of the slower decoder |
| Parse with OpenH264 too | Not built | Its errors on valid streams would stop those |
| Patch the library | Not built | 26,000 lines to vendor |

With ones, the distance of the arithmetic decoder from the top of its range reaches zero after some hundred bins, and stays there. The next `end_of_slice_flag` is then set, which leaves
macroblocks undecoded. A complete slice ends before the suffix, and the outputs of both decoders are still byte-identical. The scan reads one pixel in 64.
A source may really have Y, U and V of zero. A picture with new such pixels is therefore decoded again with weaker colors; see `bugs/builtin-decoder-refuses-zero-pixels.md`.

## CPU time and delay

A script fed `trackmesh stage` 1080p30 at 6 Mbps in real time, on 4 reserved cores of a busy machine. The versions alternated, three times each.
0.2.2 is a release build, and the new stage a development build. Delay is from a picture's due time to its result.

| Outputs | Version | Cores | p50 in ms | p99 in ms |
|---|---|---|---|---|
| 720p, 360p, 180p | 0.2.2 | 1.44, 1.51, 1.47 | Falls behind | 4,700 to 5,600 |
| | New | 0.52, 0.57, 0.60 | 12, 14, 15 | 21, 24, 32 |
| 360p, 180p | 0.2.2 | 0.83, 0.86, 0.95 | 28, 29, 451 | 54, 69, 631 |
| | New | 0.30, 0.31, 0.32 | 10, 11, 11 | 22, 23, 21 |
| None | New | 0.21 | 7 | 14 |

On a less busy machine, 0.2.2 took 0.95 cores for all three. Clips with more motion take the new stage 0.62 to 0.72 cores and 17 to 20 ms.
With `rust_h264`, the development build falls behind 1080p30. That decoder alone takes 22 to 24 ms when it is built as for a release.
The roofline is the two codecs, 0.57 cores; scaling is about 3% of the `perf` samples. The `transcode` example times the same code without pacing.

| Change | Gain by itself |
|---|---|
| libavcodec | 13 to 7 ms for each picture |
| An area filter for the ratios 3:2, 2, 3, 4, 6 and 8, each output from the next larger one | 6.2 to 0.7 ms. It costs 0.001 SSIM, and 0.02 on scrolling text |
| AVX2 for that filter | 1.44 to 0.41 ms for 3:2 |
| Wrapping arithmetic in it | In development builds, overflow checks had prevented vectorization: 1.18 to 0.71 cores together with AVX2 |
| Two slices in parallel from 960x540 | p50 from 24 to 28 ms, to 17 to 18 ms, for 0.0002 SSIM. Three gave 16 to 19 ms |
| The smaller outputs on a second thread | Their 4 to 5 ms no longer add to the delay |
| Decoding the next job while encoding | Not measured alone. Only the slower half has to fit a picture interval |
| OpenH264's background detection | Rejected: at most 5% of the CPU time, for up to 0.003 SSIM, and still text never becomes sharp |

Small outputs still wait for the large one. A result for each would save them about 3 ms.

**A competing encoder.** x264 encoded 300 pictures of 1080p30 on the same two cores, and dropped one whenever three were waiting.

| Its own cores | Dropped alone | Beside the stage at nice 5 | At nice 19 |
|---|---|---|---|
| 0.7 | 0 | 0, 0 | |
| 1.2 | 0 | 0, 0 | |
| 1.8 | 8 | 56 | 13 |

In the last row the two do not fit, and the script did not back off as a host does from 200 ms of backlog. The stage stays at nice 5, because at 19 it
fell 5 s behind, and masked video is withheld without it.
