# A handover spared unfinished uploads

## How it showed

After one publisher's drain, another's dead upload filled its quota for a week, and `abort-uploads` freed nothing.

## Cause

Following a handover rewound the index as a restore does, which doubts every tree.

## Fix

Trees that no name has had keep their rows and pins.

## Test

`another_publishers_drain_spares_no_unfinished_upload`.

## Cost

None.

Found by: testers of the core and of the operator's tools.
