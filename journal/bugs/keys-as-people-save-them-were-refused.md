# Keys as people save them were refused

**How it showed.** Three ordinary forms exited 1: `RIDGELINE_KEY=$(cat FILE)` of a key file with Windows line ends, a secret's file with a comment, and a
ticket key with blank lines, indents or a byte order mark. A secret with a comment on its line also passed the check that keeps keys out of a build.

**Cause.** The shell leaves a last carriage return, which TOML forbids. The other two had parsers that took one exact form.

**Fix.** Each drops the white space or the comments first, and so does that check.

**Tests.** `a_limited_key_comes_after_the_others_and_survives_as_a_line`, `a_secrets_file_may_have_comments`,
`a_key_is_found_however_it_was_saved_and_a_games_own_secret_is_not`, `a_ticket_key_is_read_with_the_white_space_that_pasting_adds`.

**Cost.** Launchers of 0.3.0 still refuse a secret's file with a comment.

Found by: running variants of every file that people edit.
