# Counting what edges serve

## The problem

Nobody could say how many players had a patch, or bill a publisher. The figures must outlive an edge that
is killed, reach a studio that can read no admin endpoint, and cost a send next to nothing. Only the chosen
option was built: the others fail one of those needs, whatever their speed.

| Where the sums live | Verdict |
|---|---|
| In each edge's metrics or on its disk | They go with the edge, and `usage` must reach 600 nodes |
| In Raft's log | Tens of entries a second for ever, in the log that revocations wait behind |
| **On every replica, outside the log** | A core sends each replica the same reports. `usage` takes the largest answer, so one lost disk loses nothing. Sums are not copied between replicas, so replacing all of them in turn does |

A send adds to a counter of its connection. Workers pass the counts on five times a second, and another
thread finds each file's release, since that may read the disk.

## Downloads

Bytes over a release's size says little, since an update may fetch a thousandth of it. But every install
fetches the manifest or exactly one delta, so bytes over the length of those is the number of players.
This at first counted two for each `get` of a release, which showed that `get` fetched the manifest twice.
It now passes the first copy on.

## What it gets wrong

Bytes that a closed connection never had acknowledged are taken back. Those that the player's kernel took
and its program never read cannot be seen: twenty slow curls on loopback that were all cut off had read
653 MB, and 699 MB were counted. Twenty whole downloads of 60 MB, on an edge killed 1.5 s later, were
counted to the byte.
