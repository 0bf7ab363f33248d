# A purge's order settled too little

## How it showed

An origin that was down kept purged bytes for a whole hold, if it had also missed an earlier end of the name, or if the registry had been restored since.

## Cause

An order settled only the dispute of its own change, and only in its own era.

## Fix

It also settles earlier ends of its names, and holds in the next era for the bindings that the backup has.

## Test

`a_purge_reaches_an_origin_that_also_missed_an_earlier_end_of_the_name` and `a_purge_from_before_a_restore_reaches_an_origin_that_was_down`.

## Cost

None.

## What failed, and what is left

An order from two restores ago is still not obeyed, and an origin that had never indexed the name spares its tree after a restore.

Found by: testers of the core and of the operator's tools.
