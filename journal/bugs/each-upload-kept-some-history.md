# Each upload kept some of the quota of history for good

**How it showed.** After its last hold had ended, each upload still counted 18 to 26 bytes.

**Cause.** The abort that origins ask for before they delete, and the entry that names an upload's group, were charged. They belong to no name, so no name's end gave them back.

**Fix.** From level 3 of the rules neither is charged. A publisher's own aborts still are.

**Test.** `all_history_is_given_back_when_the_last_hold_ends`.

**Cost.** Abandoned uploads no longer use up their publisher's history. What was charged earlier stays.

Found by: a tester of quotas.
