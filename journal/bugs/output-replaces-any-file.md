# A mistyped output path destroyed any file

**Found by** an independent tester (a model). `director backup --backup-file` replaced the group file, `admin.token` or a running replica's `log.redb`, with status 0.

**Cause.** The command never looked at the file that it replaced. Neither did `session invite`, `session tokens create` (`--output-file`) and the lab's `--html`.

**Fix.** `check_replaceable_file` admits only an earlier output of the same kind, by its first bytes, or a file with nothing but zeros and white space. A backup's header may be
truncated or have one wrong byte; two would admit a shell script that starts with `trackmesh director backup --`. The session commands check before they issue the secret,
because an invitation revokes the earlier one, and they keep the token that they authenticate with. `--html` is checked before the run.

**Unchanged.** `init` and `restore` overwrite nothing, `lab population --update` parses its file first, and `--trace-file` only appends.

**Cost and limits.** A backup whose header is damaged further, or that the user cannot read, must be removed first. Any file of 64 hexadecimal digits passes for a token.

**Tests.** `a_backup_replaces_only_a_backup_or_an_empty_file`, `a_secret_replaces_only_a_secret_of_its_kind`, `a_report_replaces_only_an_html_page`.
