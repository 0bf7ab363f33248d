# A revived name was deleted by the origins that acknowledged it

## How it showed

`publish --revive` of a held release went to a second group, since the first was down, and exited 0. That group then deleted the trees.

## Cause

A held name kept its old placement, whichever group had given the receipts.

## Fix

From level 3 of the rules, the name is placed in the group of the receipts if they are for the same trees. With other trees it keeps its own, whose origins the publisher has already asked.

## Test

`a_revived_name_is_kept_by_the_group_that_acknowledged_it`.

## Cost

The old group keeps its copy until its hold would have ended.

## What failed, and what is left

At first a revival went to whichever group was drawn, so names moved although their own group was well. It now tries the holder first. Taking the new trees in every case was rejected: a stolen key could then swap held content for junk.

Found by: a tester of origin groups.
