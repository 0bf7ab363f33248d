# A secret release hid the names that were published under it

Overtaken by [secrecy.md](../secrecy.md).

**How it showed.** With `--secret`, a public file or a secret add-on under a secret release's name was "not found".

**Cause.** `SecretFile::find` took the first secret release above the name as the last word.

**Fix.** A release that lacks the path, has another secret or is revoked no longer ends the search. Its error is
reported only if nothing nearer is published.

**Test.** `a_secret_release_hides_no_name_that_is_published_under_it`.

**Cost.** With a wrong secret, an edge is asked for the hash of the path, as it is with no secret.

**Still open.** That hash confirms a guess at the path. A player cannot tell a wrong secret from a name that is published under another
secret's release without asking for it. `a_wrong_secret_tells_no_edge_about_a_path` is expected to fail.

Found by: the audit of 0.3.0.
