# Trying the upgrade and the manual of 0.3.0

A model that had written none of the release followed the manuals with release builds of 0.2.2 (6d3465b) and 0.3.0 (7d9d6dfd), outside a checkout, on loopback.

## Upgrade

0.2.2 created three replicas with two sessions, three tokens, four invitations, three host keys, five edits, a backup and a lab recording.

| Step | Result |
|---|---|
| The four steps of the manual | Sessions, manifests, histories, edits and tokens differed only by new fields. A mask of 0.2.2 was on the decoded pictures, a revoked token stayed revoked, an unused invitation joined, and a retry kept its version |
| Restore of the old backup, then `confirm-restore` | As documented |
| The old binary as a host; on the upgraded directory | `needs_upgrade`; refused, with both rules versions |
| All commands and options of `--help`, both OpenAPI descriptions, metric names, and the fields of seven JSON results | None was removed |
| The old manual's ffmpeg command | Refused on a host with two video tracks, as the changelog says. Its Opus exceeds the declared bitrate, so the changelog now names the option |
| `lab check` of the old recording | **Failed**, although the changelog promised it. No test had a recording of an earlier release. [Fixed](release-review.md); all 74 fields of the report are then equal |

## A small show

Four hosts with Japanese names ran in Chromium with simulated devices, at 1366x768, and a guest at phone size through a TLS proxy. The trial took a scene, drew a mask,
used talkback and a break, killed a host, swapped its seat, read the incidents, converted a recording, and served a private host from a pool machine. All of that worked.

The manual had not said how the crew gets a microphone, that guest hosts in one directory share a token, or that applying an old show file reverts a swap in the scenes.
Of 89 variants of three show files, with other encodings, line ends and deliberate errors, none was misread.

Left as they are:

- The Talk tab preselects the only voice that no scene uses, which may be that of a guest who has no seat yet.
- A talent's page reports that it cannot reach a host that is down, also after that host has lost its seat.

Not tried: OBS, Windows, a real camera, and separate machines.
