# One replica's disk image revived a replaced administrator token

- **Found by** an independent tester (a model). The token of `director init` was replaced in all group files. One machine then returned to an image with its old group file, accepted the old token, and created another administrator's token with it.
- **Cause.** Each replica compared the token only with its own group file.
- **Fix.** Replicas tell each other their hash. One that knows of a voter with another hash accepts its own only if a majority has it too, and logs the difference. The token waits until the replica has started, except for its status.
- **Cost.** While the hash is being replaced, the first replica to restart refuses the new token, and the last one the old.
- **Test:** `a_replica_whose_group_file_has_a_replaced_token_does_not_accept_it`.
