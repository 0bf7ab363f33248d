# An expiry that costs what expires

A pass walked its folder, and looked up every name. Among 4 million names that took the leader 50 s, to find nothing.

A name comes of age when its binding does, and ages are positions in the catalogue. So a pass now reads only the entries that have become old enough
since the last. Old names that it had to leave, such as a channel's target, are kept in memory and looked at again. In a test with 3,000 names that stay,
a pass that retires one reads under 50 entries and names. `ridgeline_registry_expiry_reads_total` counts them.

`lab replays expiry --names 4000000 --seconds 420` had published 3,376,000 names when its time was up, with a debug build on a busy host. In that one run a pass that found them all too young
took 1.9 ms and read nothing. The first pass of a folder of 100 old names beside them took 24 ms, and read those 100.

A new leader knows no last position. It walks the folder for as long as reading the entries would take, and reads those only if the folder has not ended by then.

| Option | Why not |
|---|---|
| An index of names by folder and age | A new table on every replica, and a write for each binding, for what the catalogue's order already gives |
| Keep the position in the ledger | A new leader would start cheaply. But a stolen one could then make names outlive their expiry for good |
| Choose by the publisher's number of names | Built first. A folder of one name then read all 90,000 entries of its publisher's catalogue |
