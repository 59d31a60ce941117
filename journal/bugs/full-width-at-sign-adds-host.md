# A full-width `＠` made a group a new host

**Found by** an independent tester (a model). `"＠青組"`, as a Japanese input method types it, added a performer of that name. With `--prune` the group's members were removed from the session.

**Cause.** The prefix was tested before the name was folded.

**Fix.** It is tested on the folded name, so an unknown group is an error. Release 0.3.0 could export groups beside a host whose name starts with `＠`. In a file whose groups all have an export's names, such a name therefore stays a host; new exports then use no groups.

**Test.** `any_spelling_of_the_prefix_or_of_a_name_gives_the_same_show` replaces each occurrence in turn; `a_full_width_prefix_is_a_host_only_beside_the_groups_of_an_export`.
