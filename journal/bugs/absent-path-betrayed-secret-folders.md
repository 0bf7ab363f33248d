# Asking for an absent path betrayed a secret release's folders

Overtaken by [secrecy.md](../secrecy.md).

**How it showed.** With the right secret, `get RELEASE/levels/atlantis/map.fr` exited 3, rightly. But it had sent edges the hashes
of `RELEASE/levels` and `RELEASE/levels/atlantis`, by which they could confirm a guess.

**Cause.** Since a secret release [no longer hides the names under it](secret-release-hid-names.md), the search went on through
every deeper folder.

**Fix.** The search ends at a release that has the path's first part. Asking only for the whole path would still let an edge
confirm a guess at all of it.

**Test.** `an_absent_path_tells_no_edge_about_the_secret_folders_above_it`.

**Cost.** A name that is published inside one of the release's own folders is not found with that release's secret, as in 0.3.0. No
ask lists a folder, so finding it and keeping the folder secret exclude each other.

Found by: a tester of the clients.
