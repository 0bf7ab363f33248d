# An order from two eras ago was ignored

**How it showed.** An origin that missed `retire --now` and two restores kept the bytes for one more hold.

**Cause.** A seating names only the era that its own began from, so nothing showed that an older order came after the binding.

**Fix.** The index notes how many entries it had read when it left each era, until it is rewound. An order of that era covers those.
At first any later era's did too. But such an era may have begun from an earlier backup, and bound the name to other content.

**Test.** `a_purge_from_before_two_restores_reaches_an_origin_that_was_down`.

**Cost.** A table of the index, `read-in/1`.

**Left.** An origin that also missed the publish or all of the purge's era, or whose index is rewound, has no such evidence.

Found by: testers of the core and of the operator's tools.
