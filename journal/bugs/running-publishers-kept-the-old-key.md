# Running publishers kept the old key

**Showed:** `publish --follow` and `ingest` went on signing with the old key after `key resign`. Its revocation ended the stream and took the newest names offline.

**Cause:** a publisher read its key once.

**Fix:** it looks at the key folder before and after each publish. One that committed under a former key signs those names again, since `key resign` may have missed them.

**Tests:** `tests/cluster/publishing/loose/new_keys.rs`.

**Cost:** two reads of the key folder for each publish, which overlapping calls share.

**Still open:** an add-only key cannot sign a late name again, so its publish only warns. Nor does the registry stop a machine that lacks the new key.
A cure is for `key resign` to have the registry refuse the old key's commits before it lists the names.

Found by: a tester of a studio's routine.
