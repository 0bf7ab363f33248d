# A refused ask waited behind the whole window

**How it showed.** A paid download over 400 ms and 20 Mbit/s stood still for 11 to 17 s after a change of network.

**Cause.** When its link went over from TCP to datagrams, the new session got the open asks before the ticket's proof. The edge refused the first two and
queued the other thirty. The reader proved the ticket and asked for those two again, and an edge answers in order. So they came after 30 MB that could not be released.

**Fix.** After a proof, the reader makes all of its asks on that link again, in order.

**Test.** `asks_that_were_queued_while_the_ticket_was_unproved_are_made_again_in_order`.

**Cost.** What was in flight for the later asks comes twice. The proof and the new asks still take three round trips.

Found by: a tester of networks.
