# The directory of a new group file was not created

- **Found by** an independent tester (a model), in a review of an earlier fix. `init` and `restore` failed without it.
- **Cause.** The exclusive creation of the file preceded the function that creates its directory.
- **Fix.** The directory is created first.
- **Test:** `the_parent_directory_of_the_group_file_is_created`.
