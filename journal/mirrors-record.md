# How launchers learn of mirrors

## The problem

A mirror's URL sends every launcher to a host that is no node. So only the root key may name one, and a removal must hold against an edge that goes on showing
the old list. That must work while the registry is down, and beside cores, origins and launchers of 0.5, which decode each bulletin and hash each row.

## The choice

The mirrors in force are one reserved row of the table of keys. In place of a grant it holds the root key's order for each mirror. No reader of keys is shown it.

All else was there already. A bulletin proves the row, so a removal takes hold within a lease. Witnesses and relays store it, and origins vouch for it with no registry.
Cores of 0.5 pass it on, since they skip a grant that does not open, and edges of 0.5 prove it as any other key. A launcher checks the root key's signature
besides, so stolen seats can at most bring back a URL that the operator once chose.

The price is a row that is not what its table says, and `key list` of 0.5, which opens every row and fails once a mirror has been added.

| Option | Why not |
|---|---|
| A fifth table | It changes the bulletin, which launchers of 0.5 must decode |
| A record beside the tables, whose digest the seats sign for a recent entry. This was the plan | A signature more on each state, a last field in rounds and in witnesses' news, a file on each witness, and a new ask. One core or origin of 0.5 on the way would drop it |
| A record with only a serial | A launcher that starts fresh takes whichever one its edge shows |
| A field of the publisher's account | Nodes of 0.5 cannot decode it, and stop. An offline root key must also repeat the whole account |
| A channel, or a published file | A publisher's key can move or retire those. And one with the root key's signature inside needs a second fetch |
| A reserved account | It would show in `publisher list`, `status` and the quotas' metrics of 0.5, as a publisher without origins |

## Orders

Each order is about one URL. A whole list would make an offline operator repeat every mirror, and a folder from a backup would bring back a removed one with its next change.

An order's serial is the date, or one more than the last. The registry keeps the last serial of each URL that was ever named. A rewind forgets those, and the outbox still has
every file. So an order also names its era, and puts no mirror in force in another. A recovery that is not whole takes every mirror off.

## Paid folders

The registry remembers each folder that a mirror has carried, and refuses to make any of it paid. `mirror purged` clears the folders that a mirror no longer carries.

| Option | Why not |
|---|---|
| A flag of `publisher set` | The purge must come after edges have stopped serving the folder, or the CDN fetches it again. So the removal has to be a step of its own |
| A serial of its own for the word on a purge | Delivered ahead of the removal, it would void that, and the mirror would stay in force. It has the removal's serial |

A rewind also forgets what was mirrored since its backup. The operator's folder keeps the same book, and `publisher set` reads both. That was not enough: with an outbox, the
lost addition was refused and the paywall behind it was not. Now an addition of an earlier era counts as unpurged, and `registry resume` gives the registry the rest of that book.
