# A hand-over closed connections whose first request was late

**How it showed.** On a loaded machine, `a_process_that_has_left_its_folder_answers_for_new_names_and_outlasts_them` got an empty
reply. So would any client whose first request came over a second after its connection, as after two lost packets.

**Cause.** A draining process closed every connection that had been idle for a second. Clients send a request again if that
happens to a connection that they have used, but not to a new one.

**Fix.** During a hand-over, an HTTP connection that has made no request has the 10 s that it has at any other time. A plain stop
still closes it after a second, since nobody serves until the stop is over.

**Test.** `a_hand_over_waits_for_the_first_request_of_a_connection_that_it_has_accepted`. The test that failed is unchanged.

**Cost.** A silent connection keeps the old process for up to 10 s.

Found by: the full test run.
