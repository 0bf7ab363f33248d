# An origin that skipped history kept purged content, and deleted live content

## How it showed

- An origin was down while a name was purged and the catalogue was compacted. It kept the bytes for a day, and counted them
  against the quota.
- A replica on an old disk signed gaps that covered live names. Origins dropped those entries, and a day later all of them
  deleted the trees.

## Cause

An origin that was far behind, or whose index disagreed with its catalogue, indexed a catalogue with gaps. A tree whose entries
were in a gap then looked like an unfinished upload, whether its name was gone or live.

## Fix

The index reads every entry. The follower takes up no compaction that reaches past the index, and fetches the catalogue again,
whole, if it already has one. Replicas keep every entry, so that is always possible. A false compaction now costs an origin one
such fetch when it next meets a hidden name. The code that indexed across gaps is gone.

## Tests

In `tests/cluster/publishing/evidence.rs`: `what_was_purged_behind_a_compaction_is_deleted_with_an_index_or_without` and
`a_compaction_that_hides_live_names_deletes_none_of_their_trees`.

## Cost

An origin that is new, or has lost its index, fetches and indexes the whole history, and needs the disk for it until it has
compacted its copy. It serves nothing meanwhile. Two assertions in `tests/cluster/undo/history.rs` said that such an origin's
catalogue is small from its start. They now wait for it to become so.

## What else was weighed

- Marking nameless trees as dropped after a rewind deletes the purged bytes, but with a false compaction it deletes live ones
  in 2 s.
- Letting an origin with no index start from a compaction keeps its start quick. But one that lost only its index would keep
  purged bytes, and a false gap would still delete live trees once the hold had passed.

Found by: the audit of 0.3.0.
