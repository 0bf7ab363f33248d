# Who gets the last room in a quota

**The problem.** Each origin checked the quota of bytes by itself. Three uploads that each reached another two of three origins all
passed, and took 1.5 times the room. And two identical publishes refused each other, since a tree that one had just stored counted
both as stored and as wanted.

| Option | Gains | Costs | Chosen |
|---|---|---|---|
| The registry counts the lengths of names | Exact, and simple | A hundred nightlies that share 99% of their bytes would take a hundred times their room. The manual promises that shared bytes count once | No |
| Each origin gives unfinished uploads only two thirds of the room | No new message | It refuses publishes that fit | No |
| Origins ask each other what they have admitted | The registry is untouched | Two racers can both lose, and each upload waits for the peers | No |
| Receipts carry a signed weight | It binds a thief too | A new receipt, which origins may sign only once every replica can read it | Yes |
| A commit carries a bound on the lengths | The first commit wins, and a publisher far from its quota pays nothing | The bound is the publisher's own word, so a command of 0.3.1 still took 1.5 times the room | Built first |
| A commit with no bound is held to the lengths | Safe, and two lines | A command of 0.3.1 could no longer publish nightlies that share their bytes | No |
| The leader asks the origins | No new format | Replicas would have to reach origins, which no firewall allows for today | No |

Each receipt says what the publisher's names take on that origin, what the commit adds, and how many catalogue entries that counts. The
origin has all three in memory. The leader ignores them while the lengths fit the quota. Past that, it adds the full lengths of what the
publisher has bound since, and logs the commit with a bound on the lengths, so that a rival which is logged first counts too. If that is
refused, the publisher asks for new receipts, and an origin that is asked twice first catches up. Names that are live already add nothing,
so identical publishes share their room. A publish of several commits also claims its room, which then counts against rivals.

Commands of 0.3.1 pass receipts on unread, so they are held to the same rule. The weight is an optional last field, which a replica of
0.3.1 could not read. So the leader asks for it by its challenge, whose clock starts at 2^62 ms once the rules are raised.

**Cost.** About 20 bytes in a receipt. A publisher whose lengths pass its quota no longer has a commit refused for each publish.

**What is left.** Origins of 0.3.1 give no weight, and keep to the quota each by itself. An origin that is asked twice waits 3 s for repair, unless it is new,
and then weighs without the trees that it lacks, since one lost tree must not stop all publishing.
