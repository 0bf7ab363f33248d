# The first publish of a freed name left its channel where it was

**How it showed.** A thief published the owner's next name to another channel. The name was freed, and the owner shipped a
hotfix. Then the owner's first publish of that name exited 1, as if it were a rerun that the hotfix had overtaken.

**Cause.** A start under a revoked key counts if the channel moved before that run had bound the name. At the hotfix the name
was already freed, which reads as never bound.

**Fix.** An earlier move of any channel to the name also shows that it was bound. The freeing itself is in no log that a
publisher can read.

**Test.** `a_name_that_a_thief_put_on_another_channel_is_published_afresh_after_a_hotfix`.

**Cost.** After a start under a revoked key, a publish reads the later moves of all its publisher's channels. If the thief's
publish moved no channel, yours may still need `channel set`.

Found by: a tester of the fixes.
