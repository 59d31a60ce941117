# An offline backup failed on a read-only file system

**Found by** an independent tester (a model). After a disk error has remounted it, that is where the latest state is.

**Cause.** redb writes to a database when it opens and repairs it.

**Fix.** A directory that cannot be written is read into memory first.

**Cost.** Memory for both files, in that case.

**Test.** `a_data_directory_on_a_read_only_file_system_gives_a_backup`.
