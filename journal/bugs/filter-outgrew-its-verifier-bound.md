# The filter outgrew its bound on verifier steps

**Showed:** Linux 6.12 took 146,000 steps, where our test allows 120,000. Linux 7.3 took 9,400.

**Cause:** we counted the visits to each instruction in 6.12's full log. Parsing ends in about 40 states that the verifier keeps apart, by kind,
IP version, payload and fragment, and each went through the unrolled search for a claim and most of what follows.

| Change | Steps |
|---|--:|
| The search is two plain loops, with no second list carried along | 118,800 |
| And the rules for strays and handshakes have one call each: 7,900 instructions, from 9,400 | 118,100 |
| And the verifier cannot see whether a packet is a fragment. Kept | 87,500 |
| The first change, with every field of the packet hidden | 244,400 |

Hiding a field helps only if little branches on it afterwards. Otherwise each branch splits the states again, now with combinations that parsing had ruled out.
Hiding the IP version or the payload's presence cost 30,000 steps or more. Keeping the packet in a map would have needed a mask at every use, and was dropped.

**Test:** `the_programs_are_far_below_the_verifiers_limit`, under `.ci/debian`.
