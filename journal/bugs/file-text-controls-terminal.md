# Names and labels reached the terminal as control sequences

**Found by** an independent tester (a model). `manifest diff`, an error of `apply` and `export` printed a raw ESC or CSI from a file or a colleague's label.

**Cause.** Each command escaped what its author had thought of.

**Fix.** All results and errors of the crew's commands pass through one function, whose escapes are valid in JSON and TOML. The export writes only basic strings, because the library may choose literal ones, which have no escapes.

**Test.** `the_text_of_a_file_stays_text_in_the_output_and_in_errors`, `an_export_escapes_the_control_characters_of_a_label`.
