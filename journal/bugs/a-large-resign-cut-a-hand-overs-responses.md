# A large `key resign` cut a hand-over's responses

**How it showed.** The old process stopped sending after about 160,000 entries for names that it knew.

**Cause.** It kept all of them in memory, up to a bound.

**Fix.** Past 32 MiB it keeps only withdrawals, and the entries of names in its cache of bindings. Any other name sets one bit in a table of 8 MiB, and then gets 503.
Withdrawals cannot share that table: a response goes on while its name's fate is unknown. So about 500,000 of those still end the process's responses.

**Cost.** A request that was accepted but not yet looked up can get 503. So can a long response stall, if its binding has left the cache by then.

**Tests.** `a_process_that_has_handed_over_follows_any_number_of_new_signatures`, `once_it_is_full_it_follows_what_is_in_use_and_marks_the_rest_as_changed`.
`a_process_that_has_handed_over_follows_any_number_of_retires` is expected to fail.

Found by: a review.
