# Seats, groups and shared layouts

## Problem

Four scenes for 40 hosts took 2,231 lines, which a program had to write, and 13,691 after an export. Every source was named twice, and replacing a guest changed dozens of lines.

## Where the groups live

| Option | Result |
|---|---|
| In the manifest, as new operations | Names survive an export. But each single change by the console or the API needs a rule for how it leaves a group, and that rule becomes stored history |
| The file's text beside the manifest | Also keeps comments. An export would be that text plus corrections, which grow with each change |
| **Only in the file; an export finds them again** | Chosen. No stored format changes, and a show that the console built is compact too. The export numbers its groups, and has no seats |

`examples/festival.toml` has 65 lines. Its export has 86 lines and 4.7 kB while a scene is on air, and 4,003 lines and 522 kB with `--expanded`.
Applying it took 0.24 s on a loaded machine. The export must expand to exactly the manifest: a test checks that after each of over 500 random changes.

## Rules

- A group is written `@NAME`. Without the prefix, a misspelled group would silently add a host. Released names may start with `@`, so it counts only in a file with seats or groups.
- Only a layout from `[layouts]` implies subscriptions. In released files, a slot without a subscription stays one.
- The smaller group wins. File order was the alternative, but TOML's tables have none. Two groups of equal size that disagree are an error.

## Seats in the console

The console has no seats either: it exchanges two hosts in all subscriptions, layouts and scenes, in one change. An exchange, unlike a replacement, can be reverted by repeating it.
Monitor subscriptions are only added, so that a swap puts nothing on air that was off air.
My first version stored the scenes without their buses. A scene's program voice then became a monitor voice for a host that had it as talkback, which the browser test found.

## The time of an export

The release timing found `manifest export` the slowest command: 285 ms for 100 hosts with random subscriptions, against 23 ms in 0.2.2. Each new group was compared with all earlier ones,
and each comparison built two sets. With a map from hosts to groups, a fresh show of that kind takes 47, 41 and 41 ms instead of 641, 580 and 580
(development profile, loaded machine, alternating). The output is identical.
