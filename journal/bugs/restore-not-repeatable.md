# A failed restore blocked its repetition, and a restore dropped `console_origins`

**Found by** an independent tester (a model), who also read the install steps against the archive.

| Symptom | Cause | Fix |
|---|---|---|
| After a full disk, the next `restore` said "already holds the data of a replica". A killed one left a group that never formed | The group file was written first, and the state in place | The state is written to a subdirectory, then the group file is created exclusively, then the files are renamed |
| The console lost its failover after a restore | The backup had no `console_origins` | It has them; older backups open without |
| `cp packaging/systemd/...` failed in the archive, and the relay steps lacked `/etc/trackmesh` | The steps assumed a checkout and a director on the same machine | The steps name both locations and create the directory |

A kill between the creation of the group file and the last rename still left files to delete by hand. The group file now appears atomically. If its
initial state is still in the subdirectory and no replica has run there, a repetition removes both. A lock on the data directory keeps it from taking a running command for killed.
An error in the sync of the group file's directory removes that file (`a_restore_that_cannot_sync_its_group_file_can_be_repeated`). An error in the last rename removes the file that the first one moved (`a_move_whose_last_rename_fails_leaves_no_file_that_blocks_its_repetition`).

**Cost.** None.

**Tests.** `a_failed_creation_of_a_group_can_be_repeated`, `a_creation_that_is_killed_before_or_between_its_renames_can_be_repeated`,
 `online_and_offline_backups_restore_the_state`. The install steps have none.
