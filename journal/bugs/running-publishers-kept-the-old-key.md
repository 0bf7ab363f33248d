# Running publishers kept the old key

**Showed:** `publish --follow` and `ingest` went on signing with the old key after `key resign`. Its revocation ended the stream and took the newest names offline.

**Cause:** a publisher read its key once.

**Fix:** `key resign` first tells the registry which keys it replaces. A publisher whose folder has a later key asks about that after each commit.
If its key is being replaced, it moves on and signs those names again, or else fails. So either `key resign` lists a name, or its publish hears of the replacement.
A key for one folder makes way for a later one at once, also just before a commit, since an add-only key cannot sign a name again.
A revoked key makes way for any that reaches as far, also for the move of `publish --channel`.

**What failed:** at first any newer key in the folder was taken up. On the operator's folder that was often another machine's, whose revocation
then took the gateway's names offline and stopped it. A narrower key was never seen, since the folder lists it last.
Next, a rerun acknowledged a name that a killed run had left under the replaced key, so it now takes that over.
Having the registry refuse a replaced key's commits was not built: any later key could then stop another's publishing.

**Tests:** `tests/cluster/publishing/loose/new_keys.rs`, and `a_publisher_leaves_its_key_only_for_one_that_is_meant_for_it`.

**Cost:** one more change for `key resign`, and a read of the key folder for each publish. While that has a later key, each look is a round trip too, which overlapping calls share.

**Limit:** a machine that was not given the new key signs with the old one until that is revoked.

Found by: a tester of a studio's routine, and a tester of the first fix.
