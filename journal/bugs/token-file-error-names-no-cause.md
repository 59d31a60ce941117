# A pasted token failed with "failed to parse header value"

**Found by** an independent tester (a model). The file had a zero-width space or a wrapped line.

**Cause.** Only the HTTP library checked the token's characters.

**Fix.** The error names the file and the character.

**Test.** `a_token_with_an_invisible_character_gets_an_error_that_names_its_file`.
