# A new directory could vanish in a power loss

- **Found by** a review of the code; no power loss was run.
- **Cause.** A recording's directory was not synced in its parent. A data directory was, but not the ancestors that were created with it.
- **Fix.** `create_durable_directory` syncs the entry of each directory that it creates, for replicas, recordings, keys and tokens.
- **Test:** `the_parent_of_each_new_directory_is_synced`.
