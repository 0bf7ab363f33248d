# Preloads failed, or were not used

| How it showed | Cause | Fix |
|---|---|---|
| After a hotfix, the launch downloaded the whole patch again | A plan looked only for deltas from the installed release | The release's own preloaded deltas are lent, as other releases' are |
| `--complete` downloaded a preloaded part again | `--first-parts` had deleted the preload | It stays while a `later` part is missing |
| A launcher that gave the installed release's secret could not preload the next | Any secret had to fit | In an install of a secret release, one that does not fit is ignored |
| A preload exited 3 if its delta was deleted meanwhile | The second try used the same delta, and one with no secret had no second try | Both try again without it |

**Still open.** A preload with no secret cannot read the manifest, and so does not know which blocks a part has. It leaves a part that the player lacks for the launch.
A fix needs those ranges in the delta's head, which would tell everyone the parts' sizes.

**Tests.** `releases/launch_day.rs`.

**Cost.** A preload takes its room until `--complete`.

Found by: testers of the clients and of a studio's week.
