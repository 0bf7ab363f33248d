# An export missed a key that Windows had saved

**How it showed.** `key export` was redirected to a file in a folder's `keys`, as UTF-16 or with a byte order mark. `export launcher` to that
folder exited 0, and left the key in it. `RIDGELINE_KEY` was refused if it came from a file with such a mark.

**Cause.** Both read the text as plain UTF-8.

**Fix.** The search looks only at ASCII bytes, and a key's line may begin with the mark.

**Test.** `an_export_finds_a_key_however_it_was_saved`, `a_limited_key_comes_after_the_others_and_survives_as_a_line`.

**Cost.** None.

Found by: a review of the operator's commands.
