# Level 2 of the data port: say it, so that nobody has to guess

Three wrong answers had one cause. A relay inferred a fact that its peer knew and had no way to say.

## Whether a parent forges, or is only behind

A proof of other trees comes from a forger, or from an honest parent that has another binding of the name. The relay used to
[wait for a round and consult five minutes of withdrawals](bugs/an-honest-core-was-shunned-after-a-purge.md). That still shunned honest
parents in three cases, and gave a forger five minutes of cover for each withdrawn name.

| Option | Verdict |
|---|---|
| Never shun for other trees | Tried before. A parent that invents roots then raises no alert |
| Put the entry's position in the ask | A restore reuses positions, and a name that is bound again to the same trees would be refused for nothing |
| Put the first root in the ask | A run can lie in two trees |
| **Put a hash of all that the proof depends on in the ask** | Chosen. The parent compares, and says "stale" before it reads or fetches anything |

It costs 17 bytes an ask and one small hash at each end. The disputes, the wait for a round and 512 KiB of times are deleted.
An ask that leaves before the parent's greeting has come, or goes to a parent of level 1, cannot state its binding. A proof of other trees is then
only a refusal. A forger gains nothing by claiming level 1, since it could as well say "stale", and one that keeps refusing is passed over.

## Whether an idle parent is alive

A frozen process keeps its connections, and its kernel even accepts new ones. So an idle core said `ok` until a fetch had failed.
A parent now sends an idle child 8 bytes a second, and a child drops a connection that has been silent for 5 s, or was never greeted.
Asking each second would cost two packets where this costs one.

Workers connect in advance only if they have at most 8 parents, so a core with three groups of origins would still have seen nothing.
One worker of each relay therefore stays connected to all its own parents, and to other regions' cores while it reaches none of its own.

## Whether a read of a manifest is a download

[Bytes of a manifest over its size](usage.md#downloads) made ten dry runs ten downloads, and an update with no delta a fraction of one.

| Option | Verdict |
|---|---|
| Mark the first ask of a download | An update that is paused and resumed counts each time. One that was preloaded may make no ask for content at all |
| **One ask of its own, once the release is in place** | Chosen. It is tried once, so a fault can lose a count and never doubles one |

It costs one round trip at the end of an update that changed something, and at most 2 s if the edge is silent. An edge still counts the old way
for askers below level 2. While an overlay has edges of both levels, a download can count twice, or not at all.
