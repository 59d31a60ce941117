# A restarted OBS was refused after a pause of its host

**Found by:** Running the WHIP tests while their cores stalled for 100 to 300 ms every 2 s.

**Cause:** An offer waits once for the reservation of a crashed encoder to expire. A pause of over 250 ms renews each reservation,
so the offer got 409, after which OBS does not retry. The wait also had no margin for the crashed encoder's last frames.

**Fix:** The wait starts again after a pause, and is 100 ms longer than a reservation.

**Test:** "two OBS instances do not alternate, and one gets in after the other crashes" in `web/tests/encoders/whip-obs.test.js`.
