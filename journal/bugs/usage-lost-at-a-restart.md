# A restart during an outage dropped figures of `usage`

**Showed:** five downloads were served while the registry or the cores were down. After an orderly restart of the relay, none was counted.

**Cause:** unreported figures were only in memory.

**Fix:** a relay saves them each second while nobody answers, and as it stops. The next process takes the file over. A core's reports keep
their run and numbers, so none counts twice. An edge removes its file before it reports.

**Tests:** `usage_outages.rs`.

**Cost:** a look at the data folder each second, and a sync each second during an outage. A new file, `unreported-ID`.

Found by: a tester of restores.
