# Names of 120 bytes made a recording fail

**Found by:** An independent tester (a model). The error was "File name too long".

**Cause:** Two names and a timestamp could exceed 255 bytes, as could the escaped name of a session.

**Fix:** A long name is truncated, and ends in a hash of the whole.

**Test:** `the_longest_names_fit_a_file_system`.
