# A slow uplink went undetected if one peer got most of the video

- **Found by** an independent tester (a model), as a regression of [the rule for one lossy path](lossy-receiver-lowers-other-uplinks.md). Pictures froze for 20 s behind a queue of 20 kB.
- **Cause.** A queue with a byte limit drops full packets and admits small ones. The path of a voice lost nothing, so the bottleneck's loss counted as that of one path.
- **Fix.** Only large packets show that a path loses less, and the other paths must carry a tenth of them.
- **Test:** `only_a_path_with_large_packets_shows_that_a_loss_is_confined`.
