# A retire missed bytes that were handed over just as it was applied

**How it showed.** A connection still held bytes of one file, and was handed the last piece of another while that one's retire was being
applied. A slow reader could then take that piece at any later time.

**Cause.** A connection remembers the catalogue's edition in which all that it holds was live. Adding a file left that as it was, though
the file might only have been checked in an earlier one.

**Fix.** Each piece comes with the edition in which its name was last seen live, and the connection goes by the earliest.

**Test.** `bytes_that_are_handed_over_while_their_retire_is_being_applied_are_taken_back`.

**Cost.** None.

Found by: reading the frontend's code.
