# A host could send control sequences to the crew through `trackmesh record`

**Found by** an independent tester (a model). A recording directory with ESC and a line feed erased the screen and forged a row.

**Cause.** The table printed the host's text as it was.

**Fix.** A scalar in a table has its control characters [escaped](file-text-controls-terminal.md), line feeds too.

**Test.** `the_directory_of_a_host_stays_text_in_its_row`.
