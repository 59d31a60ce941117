# WHIP simulcast

## Problem

OBS 32.1 and browsers can send several sizes of one picture in one media line. The host refused such an offer, although these layers are ready-made renditions.

## Options

OBS has up to four layers with the RIDs 0 to 3. Size and bitrate fall in equal steps, and it disconnects unless the answer accepts every layer.
The figures are computed for a 1080p source of 3 Mbps, against the default renditions of 2,000, 800 and 300 kbps.

| Option | Result |
|---|---|
| Each layer counts as a stream for `video=` | With `video=camera&video=screen`, the camera's second layer would air as `screen`, past a mask of `camera` |
| Layers feed the default renditions in order | Of four layers, the last has 750 kbps in a rendition of 300. Of two, a 540p layer would serve 720p slots |
| Match by the size in each layer's SPS | Three layers match 720p and 360p, but the last has 1,000 kbps in 800. The match would also wait for each layer's first keyframe |
| Accept all layers, and drop those without a rendition | A browser divides the track's bitrate among all layers, the lowest first, so dropped layers would starve the source |
| **Layers feed the declared renditions in order, and an offer with more layers is refused** | Chosen. The crew states sizes and bitrates, and the error says so |

## Limits

It was run with Chromium 156, and with a stand-in that sends the offer and header extensions of OBS's source through libdatachannel. The saving of CPU time was not measured:
the stage still decodes each layer, so that it can answer keyframe requests. A page that lists its smallest layer first publishes that as the source.
