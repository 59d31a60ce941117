# An offline backup without a log succeeded and was empty

**Found by** an independent tester (a model). With `log.redb` missing or empty, `backup --data-directory` replaced a good backup with the last snapshot.

**Cause.** Opening a directory created and initialized whichever file was missing.

**Fix.** The backup needs both files, and a log that holds a vote. A replica also refuses to start on a snapshot without its log; otherwise
one start would make the directory appear complete.

**Cost.** Such a replica needs an empty directory, where it used to take a new ID by itself.

**Test.** `a_directory_that_lost_a_file_gives_no_backup`.
