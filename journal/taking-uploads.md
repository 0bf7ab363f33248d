# Taking uploads from many servers

Figures are in [publishing](../docs/performance/publishing.md#replays).

## An upload waits on the disk, not in a slot

An origin gave each upload one of a few slots for as long as its sender took. Now it spools the upload to an unnamed
file, and takes a slot only to check and store it. Half of each allowance may be waiting for senders.

Writing runs straight into packs would save two copies, but would put unchecked bytes there, and recovery and salvage rest
on there being none. A real disk may write a slow upload twice. That is not measured: the benchmarks ran on tmpfs.

Repair picks 1-8 stripes from the rate of its first tree. That is not measured either.

**A wrong turn.** The benchmark's first proxy buffered whole uploads, which flattered old and new code alike: 1,065-1,149
and 1,279-1,288 Mbit/s. It has a window now.

## Few round trips

One query (`Outlook`) carries a publish's checks, and `Channel` replaces fetching the whole table. Origins are dialled
meanwhile. Offer and weigh are pipelined, as are seal and sign. Replicas are dialled in a race, and the challenge is kept.

A commit does not carry its channel's move: that is a second request, and a publisher's moves are serial. Next would be to
drop the leader's confirmation before a change.

A statement that says `is_live` lets the name's expiry delete its channel.

## Neighbours

A publisher must leave a sixteenth of its own bytes free, so the biggest is refused first. Turns by publisher at the
backlog gained nothing measurable: where a small publish waits beside a bulk one is still unknown.
