# A release that was published again lost its delta

**How it showed.** After a retire, or under a new key, `publish --delta-from` exited 0 with no delta and no warning. `channel set --delta` then
failed, or did nothing and advised itself. And deltas that promotions had made formed no chain. Players downloaded the whole change.

**Cause.** A delta was made only if its name had never been bound. `channel set` published no list of ancestors.

**Fix.** One is made unless it is served. If its name is bound to other bytes, as a delta by `channel set` or another version may be, `publish`
leaves it out and says so. `channel set` adds the list to a release that has none.

**Tests.** `a_release_that_is_published_again_gets_its_delta_back`,
`a_delta_whose_name_has_other_bytes_does_not_stop_a_release_from_being_published_again`, `deltas_that_were_made_by_promotions_form_a_chain`.

**Cost.** Such a publish takes the time of making the delta, and a first promotion one more commit.

Found by: a tester of plain use.
