# An expiry stopped with the key that took it over

**How it showed.** A folder's new key took over an expiry by `key resign`, and was then revoked. The expiry stopped, though the key that had set it was valid.

**Cause.** An expiry runs under one key. The earlier ones were kept only to say who may change it.

**Fix.** A revocation hands each such expiry back to the latest valid key that had it. A folder's key cannot change an expiry that it shares, so the time is the one that the earlier key set.

**Test.** `an_expiry_goes_back_to_its_valid_key_if_a_replacement_is_given_up`.

**Cost.** A revocation looks at each expiry that was handed over.

A key for the whole publisher at first became an expiry's only owner. Now it does only when it changes the time (`an_expiry_goes_back_from_keys_for_the_whole_publisher`).

Found by: a tester of keys.
