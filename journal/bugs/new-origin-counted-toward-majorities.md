# A new origin counted toward majorities before it was whole

**How it showed.** By the manual. An origin with an empty disk gave receipts at once, so a publish could be acknowledged by a majority
of which one had none of the group's earlier trees.

**Cause.** Nothing recorded whether an origin had ever been whole.

**Fix.** The index has a mark for that. Until it is set, the origin's receipts say that it is new. A publisher then wants a majority of the
others, which with the new ones is also the registry's majority. The mark is set once nothing is lacking, or once a pass of repair has had an
answer from every peer, so a tree that is lost for good keeps no origin out.

Withholding the receipts would have been simpler. But a group that grows from one origin to three could then publish nothing until
one of them had copied everything.

**Test.** `an_origin_with_an_empty_disk_makes_no_majority_until_it_is_whole`.

**Cost.** While one origin of three refills its disk, a publish needs both of the others. Publishers of 0.3.1 count as they did. An earlier
tree has no more copies for any of this until repair has made them.
