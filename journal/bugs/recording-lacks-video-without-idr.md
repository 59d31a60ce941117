# A recording had no video, and reported `recording`

**Found by:** An independent tester (a model). An encoder with open GOPs or intra refresh was already sending at the start. No video file appeared.

**Cause:** A recording started only at an IDR picture, and the stage provided one only if the host had a viewer. The state was that of the best track.

**Fix:** Files start at recovery points too, and the stage provides a keyframe after 10 s in any case. The state is that of the worst track with a source.

**Test:** `video_without_idr_pictures_is_reported_as_missing_until_its_recovery_point`.
