# An account kept all the text of a file of keys

**How it showed.** `openssl rsa -pubout -text` prints the private numbers above the public key. `publisher set --ticket-keys`
stored them, and edges gave them to anyone.

**Cause.** The file was checked, and then stored as it was. A key set kept every member but `x5c`.

**Fix.** The account gets a key set that is made from the parsed keys. A private member that is `null` counts as absent.

**Test.** `an_account_gets_only_what_was_parsed_of_a_key`.

**Cost.** None. Edges of 0.4.0 read key sets. A key that has been exposed must be replaced.

Found by: a public report of the same slip elsewhere.
