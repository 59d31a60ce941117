# A browser's stopped camera stayed in the output

**Found by:** A review of the code. Chromium's last picture stayed in the MPEG-TS output for as long as its audio continued.

**Cause:** Any frame of an encoder counted as a sign of life of all its streams. A page stops each track separately, and sends nothing that says so.

**Fix:** A browser's other streams no longer count. OBS and ffmpeg cannot stop one stream, so theirs still do.

**Failed attempt:** a keyframe request after 1.5 s without video, to tell a still canvas from a stopped track. Chromium counted the request, and sent no picture in either case.

**Cost:** a canvas that is not redrawn for 3 s turns black too, unless its earlier pictures were as far apart.

**Test:** "the output turns black when a browser stops only its camera" in `web/tests/encoders/mpegts-black.test.js`.
