# An honest core was shunned after a name was purged and published again

**How it showed.** The same content is then in other trees, under the same key. A core that had yet to hear sent the old tree's proof, or an
edge that had yet to hear got the new one. The edge closed the link, moved all its other fetches, and shunned the core. `RidgelineParentShunned` then paged the operator
about a forgery.

**Cause.** Only a proof under another key was known to be something that an honest parent sends. One of another tree was a forgery, and
one of a shorter file, as after a restore, was malformed before its root was looked at.

**Fix.** Key and root are compared first. A proof of another binding, like "past the end", is a refusal that makes the relay look the
name up again.

**Tests.** `parents_that_have_the_name_in_other_trees_are_not_shunned` and `a_parent_that_alters_a_proof_is_shunned`.

**Cost.** A parent that invents roots is passed over like one that keeps refusing, and no longer shunned. It could already have that
by naming another key. `a_dishonest_parent_gets_nothing_through_and_the_other_takes_over` asked for it to be shunned, and now asks that of
one that alters a proof under the right root. A relay cannot tell an invented root from a former one, since compactions drop former bindings.
A proof names only its first root, so a run across two trees of which only the second has changed still looks forged.

Found by: reading the relay's code.
