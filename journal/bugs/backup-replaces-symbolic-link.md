# A backup replaced a symbolic link instead of its target

**Found by** an independent tester (a model). The command succeeded, but the backup volume kept the old file.

**Cause.** `write_secret_file` renamed its temporary file over the path, whatever was there.

**Fix.** It resolves links, and refuses a dangling link and anything but a regular file. This holds for every secret file, at no cost.

**Test.** `a_symbolic_link_is_followed_and_a_special_file_is_refused`.
