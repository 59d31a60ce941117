# Show repeated a picture from under Hide

**Found by** an independent tester (a model). The page stalled for 1.5 s around the click, and a shared tab's last hidden picture aired 2 to 12 times.

**Cause.** The repetition of a still picture did not compare its capture time with that of the click.

**Fix.** It sends black until a picture has been captured after the click.

**Test.** "a picture from under Hide is not repeated after Show".
