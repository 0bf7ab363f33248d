# A publish of any size, whole or not at all

## The problem

A commit has at most 4,096 names, so that no revocation waits long behind one. A larger publish was several commits, and one that was killed
between them left its first files served under their own names.

## The design

Each commit is *staged*: the registry tries it by the real rules on a copy of the ledger, and keeps its bytes among the facts. The last one checks
every receipt again. From then on the leader binds one commit in each entry of the log, and so does any later leader. The publisher is no longer needed.

So the names do not appear in one instant. They appear in order, over the time that the commits took before. What is atomic is the decision.

| Option | Why not |
|---|---|
| Bind all names in one entry | A million names hold the log for about 10 s. Every edge is then a million entries behind, which is 25 s in which it knows of no other publisher's move |
| Bind in steps, and let bulletins pass them all at once | The log stays short, but edges get the same jump, and every later change waits behind it |
| Keep the commits on the leader alone | No new format. But a publisher and a leader that die together leave half |
| Keep them in the ledger | That is written whole, every 16 MiB of log |
| Retire the names when a claim lapses | They are served for a minute first |

The price is that replicas keep a large publish's bindings twice: 24.8 MB of facts beside 10.2 MB of packed catalogue, in one run.

## What went wrong

- An abort that came during the binding was skipped, and answered as done. Origins take that answer as leave to delete, so a release was acknowledged with its trees gone.
  The abort now waits, and the rule refuses it.
- The first version gave up at a refusal in mid-binding, and the publisher fell back to plain commits. A purge of a delta's base then left half a release served, with nothing killed.
  Now the names so far are retired, and the publisher stages again, which shows the refusal before anything is bound.
- Any change of the account stopped a binding. Only the paywall can make a staged delta wrong, so only that does now.
