# One replica could deny a name in a long look-up

Found by a review.

**How it showed.** A stolen leader called a name unknown among over 32 KiB of others, and was believed.

**Cause.** To spare large publishes, the seats confirmed only the known names of such a look-up, whoever asked.

**Fix.** `look_up` asks in pieces that most seats sign. Publishes use `look_up_to_bind`, which still takes the leader's word, since every replica judges the commit that follows.

**Test.** `nor_is_the_denial_of_a_name_in_a_long_look_up`.

**Cost.** A round trip for every 128 KiB of names.
