# A second spelling of a name dropped a subscription's settings

**Found by** an independent tester (a model). An override with `standby = true` named its track in NFD. The group's subscription won, so the voice aired.

**Cause.** Values were merged by unfolded names, and only saved names gave their spelling to a file.

**Fix.** A more specific value overrides every spelling, and a name that the file declares gives its spelling to the file's references.

**Test.** `any_spelling_of_the_prefix_or_of_a_name_gives_the_same_show`.
