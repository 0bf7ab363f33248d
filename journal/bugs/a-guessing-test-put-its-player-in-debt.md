# A test of guessing put its own player in debt

**How it showed.** On a busy machine `what_was_guessed_for_a_player_is_not_fetched_once_it_has_left` timed out before any guess, in three runs of eleven.

**Cause.** It first sent a HEAD from the player's address. That takes no content, so when it cost the edge over a millisecond the address
was in debt, and nothing is guessed for a debtor.

**Fix.** The HEAD comes from another network. The assertions are unchanged, and it passed thirty times in a row.

Found by: running the relay's tests.
