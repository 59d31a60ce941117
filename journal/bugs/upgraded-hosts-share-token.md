# Hosts shared the token that an earlier release had left

**Found by:** An independent tester (a model).

**Showed:** In a directory in which 0.3.0 had run, one guest's link opened the other guests' hosts.

**Cause:** A token file without an owner was taken for the user's, and served all.

**Fix:** The first host that uses the default file owns it.

**Cost:** Hosts that share a token on purpose need `--api-token-file`.

**Test:** `a_token_of_an_earlier_release_serves_only_the_first_host`.
