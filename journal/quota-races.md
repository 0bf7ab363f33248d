# Who gets the last room in a quota

**The problem.** Each origin checked the quota of bytes by itself. Three uploads that each reached another two of three origins all
passed, and took 1.5 times the room. And two identical publishes refused each other, since a tree that one had just stored counted
both as stored and as wanted.

| Option | Gains | Costs | Chosen |
|---|---|---|---|
| The registry counts the lengths of names | Exact, and simple | A hundred nightlies that share 99% of their bytes would take a hundred times their room. The manual promises that shared bytes count once | No |
| Each origin gives unfinished uploads only two thirds of the room | No new message | It refuses publishes that fit | No |
| Origins ask each other what they have admitted | The registry is untouched | Two racers can both lose, and each upload waits for the peers | No |
| Receipts carry a signed weight | It binds a thief too | A new receipt, which origins may sign only once every replica can read it | No |
| A commit carries a bound on the lengths | The first commit wins, and a publisher far from its quota pays nothing | The bound is the publisher's own word | Yes |

The first bound is the quota itself. If the registry refuses that, the publisher reads its balance, has a majority of origins weigh the
upload, and tries again with the balance, its own lengths and the room that is left. A rival that commits in between counts with its
full lengths, so the publisher weighs again. Names that are live already add nothing, so identical publishes share their room. A publish of
several commits is checked when it claims its folder, and its claim then counts against rivals.

**Cost.** A publisher whose names' lengths pass its quota has one commit refused, and one weighing, for each publish.

**What is left.** A changed program, or one of 0.3.1, sends no bound. It is held by each origin's own limit as before, so racing uploads of
such a program can still take 1.5 times the room in a group of three. A retire of names whose bytes are shared, between a weighing and its
commit, can hide a rival of up to their lengths, under that same limit.
