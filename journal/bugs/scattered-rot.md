# Different rot on each origin was never repaired

## How it showed

One bit rotted on each of three origins, each at another place in one tree. Every byte was good on two, but the tree stayed
missing on all, and after a revocation its name could not be signed again.

## Cause

An origin gave a peer nothing from a copy that was marked as damaged, and a repair took a tree from one peer.

## Fix

An origin describes a damaged copy, and sends any bytes of it that pass their check. A tree that some peer described but none
could send is pieced together: each stretch comes from the own copy or any peer's, and one that is whole in none is halved. The
result is checked against the root like any upload. The messages are unchanged, and a 0.3.0 peer simply gives nothing.

The first version had two faults. It chose what to borrow before any tree was mended, so nine names for one rotten file came to
take nine times its size, and quota. And only the piecing was paused: every pass, once a second, still had each peer read its
whole damaged copy. Now trees with the same content are pieced in turn, and a copy that a peer could not send is left for 30 s.

## Test

`other_rot_on_each_origin_is_mended_from_what_is_good_on_the_rest` in `tests/cluster/publishing/repair.rs`. One copy there
loses its header, and the other two lose neighbouring segments. `piecing.rs`, beside it, has a test for each of the two faults.

## Cost

A tree that cannot be completed is read about three times on each origin, by each origin, every 30 s. A copy with a damaged
header gives nothing, since the header says where its bytes are.

Found by: the audit of 0.3.0.
