# Signing again after a theft

> Overtaken in part: [`key undo`](undoing.md) also signs again, and [the owner can vouch](retiring-by-record.md) for names that the record lacks.

## The problem

After a revocation the owner's content must come back with no upload, and the thief's must not. The
registry cannot tell them apart: both were signed with the same key.

## Options

| Option | Why not, or why |
|---|---|
| Sign every name under the revoked key | Brings back the thief's. |
| Sign what was committed before a given time | Nobody knows when the key was stolen. |
| Hash the source files again | Sound, but a studio may not keep 200,000 replays. |
| **A local record of what this key folder signed, with the sources as a fallback** | 16 bytes a name. |

The record is written before the commit. The other order could leave a live name unrecorded after a
crash; this order can only record the owner's own bytes under a name that never went live.

A fingerprint covers the trees as well as the name and the digest. A thief can retire a name and
bind the same bytes in a tree of their own, and the new key should not sign that root.

The fallback needed no code of its own. `publish` treats a name under a revoked key as unpublished,
and since leaves name no key and packing is deterministic, the origins already have the trees.

A key folder that cannot be written, as on many build machines, gives a warning and not an error,
because the fallback covers it. A thief who can write to the folder can forge the record; the manual
says to delete it then.
