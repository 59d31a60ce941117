# The bitrate of a rendition

## Problem

The planner budgets a rendition at its declared bitrate. OpenH264's rate control sent up to 5.7 times that in one second, and keyframes of over 1 s of it,
which miss the deadline: a page of text was never delivered. A cut from text to particles made the encoder fail.

## Options

The first five are from a prototype. The peak is the worst second over the bitrate. SSIM is at 360p, and a skipped picture counts as a repeat.

| | Peak | Largest picture in ms of the bitrate | Particles | Scrolling text | Still text |
|---|---|---|---|---|---|
| OpenH264's control | 3.94 | 1,048 | 0.748 | 0.913 | 0.992 |
| With frame skipping | 1.71 | 1,048 | 0.668 | 0.180 | 0.991 |
| With skipping and `iMinQp` 36 | 1.55 | 730 | 0.690 | 0.330 | 0.977 |
| `rusty_h264`, at 4 times the CPU time | 3.20 | 1,314 | 0.732 | 0.806 | 0.999 |
| Own quantizers, with a leaky bucket and a sliding window | 1.15 | 291 | 0.687 | 0.863 | 0.951 |
| **Own quantizers, with one token bucket** | 1.09 | 197 | 0.703 | 0.849 | 0.942 |

The window could pause an output for 10 pictures. A bucket that fills at 0.95 of the bitrate and holds 200 ms of it gives the same bound of 1.15, and always
has room after 200 ms. A keyframe that does not fit is encoded again, coarser, and last with averaged blocks. OpenH264 cannot repeat a predicted picture, so
one that does not fit becomes a keyframe.

## Quality

SSIM against the source reduced by Lanczos, with a keyframe every 2 s. No parameter was chosen on these clips, which are enlarged to 1080p30: `cockatoo` of
imageio, and three samples of OpenCV. Cells are 0.2.2, then the new stage. Their mean rates are 0.96, and 0.92 to 0.96, of the bitrate. Neither skipped a picture.

| | 720p, 2,000 kbps | 360p, 800 kbps | 180p, 300 kbps |
|---|---|---|---|
| `cockatoo` | 0.982, 0.982 | 0.971, 0.972 | 0.960, 0.961 |
| `vtest` | 0.962, 0.963 | 0.947, 0.948 | 0.938, 0.938 |
| `Megamind` | 0.988, 0.988 | 0.984, 0.984 | 0.977, 0.977 |
| `box` | 0.979, 0.980 | 0.972, 0.973 | 0.962, 0.965 |

The two tuning clips lose 0.001 to 0.005. The bound has a price where 0.2.2 exceeded the bitrate: particles lose 18 to 52% of their pictures, and a page of
text is blurred after each keyframe until predicted pictures have refined it.

## What failed

- Steering the bucket to 90% full, to leave room for keyframes, used only 0.77 to 0.84 of the bitrate, because it overflowed. 70% uses 0.9 or more.
- Following each picture's size alone made sizes alternate by a factor of 3. A moving average stopped that.
- Skipping on an estimate from the keyframe trapped scrolling text at 6 pictures a second and SSIM 0.46. After a skip, the motion exceeds OpenH264's search
  range, so each later picture is large too. Only a measured size may cause a skip now. At 720p that clip still loses 8% of its pictures.
- A keyframe at each detected cut was unnecessary. A cut only resets the estimate.
- A fill rate of 0.92 with 230 ms gave scrolling text 0.89 instead of 0.82 at 720p. But in the simulated show, smaller keyframes arrive sooner, and 0.92 is too
  close to the share at which a rendition counts as full quality.
- Changing any one gain or headroom moved SSIM on camera video by at most 0.002.
