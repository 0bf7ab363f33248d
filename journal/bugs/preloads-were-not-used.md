# Preloads failed, or were not used

| How it showed | Cause | Fix |
|---|---|---|
| After a hotfix, the launch downloaded the whole patch again | A plan looked only for deltas from the installed release | The release's own preloaded deltas are lent, as other releases' are |
| `--complete` downloaded a preloaded part again | `--first-parts` had deleted the preload | It stays while a `later` part is missing |
| A launcher that gave the installed release's secret could not preload the next | Any secret had to fit | In an install of a secret release, one that does not fit is ignored |
| A preload exited 3 if its delta was deleted meanwhile | The second try used the same delta, and one with no secret had no second try | Both try again without it |
| A preload with no secret left a part that had become required for the launch | A delta took every player to have all of its base | It also lists the old chunks that more players need now |
| It left a part that was asked for too | Only the manifest says which blocks a part has | It takes the whole release, if that fits |
| A power cut lost a preload that had exited 0 | Its file was never synced | It is, once it is complete |

Listing each part's ranges in the delta's head would download less, but tell everyone the parts' sizes. It was not built.

**Tests.** `releases/launch_day.rs`.

**Cost.** A preload takes its room until `--complete`. Players who have a part that becomes required preload it again, if they lack the secret. In a secret release its files get no patches either: 5 MB of an 8 MiB file in one run, against 31 KB.

Found by: testers of the clients and of a studio's week.
