# WHIP with real encoders

OBS could not run here. Its behavior was read in `whip-output.cpp`, `obs-output.c` and libdatachannel, and a stand-in runs that library.

## RSA certificates

GStreamer before 1.28 has an RSA certificate. dimpl, the DTLS of str0m's portable backends, asks only for ECDSA and fails on an empty reply.

| Option | Result |
|---|---|
| str0m's `openssl` backend | Needs a system package, or Perl and a C build of OpenSSL, on every host. Not built |
| dimpl without a certificate request | Gives up the fingerprint check for every encoder. Not built |
| `rtc-dtls` behind str0m's `DtlsProvider` | Chosen. Rust on ring, and the fingerprint is still checked. Chromium, ffmpeg, libdatachannel and GStreamer 1.22 connect |

## Profiles

str0m has a fixed list of formats, and its parser knows no level above 5.2 and few constraint flags. It also matches identical formats without
parsing them, so the host now configures exactly those of the offer.

## Loss

str0m suppresses NACKs without RTX. Lifting that is not enough: it polls for losses every 33 ms and tracks only 100 packets, while OBS sends a
keyframe at once. `RepairWindow` holds the packets beyond those 100 only while one is missing, so a stream without loss gains no delay.
More than 99 consecutive lost packets are not repaired, and are reported.

str0m takes every NAL unit for a possible start of a frame. By its source, it emits the other slices after a lost first one, and they would pass as a keyframe.
Such a picture is now dropped.

## Two encoders

Each replacement closes the other connection, and OBS reconnects 2 s after a close.

| Option | Objection |
|---|---|
| The first encoder keeps its tracks | Ends the documented change of encoders without a gap |
| Refuse the replaced encoder | Nothing identifies it: it has the same address and user agent, and a new certificate |
| Refuse for some time after a replacement | OBS's retries back off beyond any such time, so the loop only slows down |
| An encoder that replaced a sending one keeps the tracks while it sends | Broke the test that changes between four live encoders on different transports |
| The same, but only against the protocol of the replaced one | Chosen. A third encoder with that protocol needs the second one stopped |

## A crashed host

OBS reconnects only from libdatachannel's state `Disconnected`, which needs an authenticated `close_notify`. Silence leads to `Failed`, and
OBS stops. Storing the DTLS keys would let the next process send the alert, and storing the encrypted alert does so without a key on disk.
A copy of the connection creates it, 256 sequence numbers ahead, so that a retransmitted `Finished` cannot share its nonce.

ffmpeg 9's WHIP muxer inside `fifo` sent a second offer while still in its failed state, and the process exited. A shell loop works.
