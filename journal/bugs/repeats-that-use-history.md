# Do repeats use up history?

**Tried.** Each of `publish` (plain, `--channel`, `--each`, `--revive`), `channel set` and `delete`, `rollout start`, `set` and `abort`, `expire`, `retire` and
`retire --undo` was run twice with one key. Only the second `rollout set` added to the history: 131 bytes.

**Not a bug.** That entry stops a step that had looked before it, and tells `key undo` that [the owner has chosen the share](undo-reversed-a-repeated-rollback.md).
With a full history it is left out, and the step succeeds.

Found by: a review.
