# An outbox held back only some changes

**Showed:** with `outbox` set, `channel set`, `retire`, `expire` and `publish` took effect at once, so preparing a launch shipped it.

**Cause:** only the four records that the root key signs went through the outbox. Every other change is authorised by its link, and took its own way.

**Fix:** a `RegistryClient` that is made from such settings sends no change, and an upload does not start. Letting a move wait too would need a signed
form of each change, with a guard against being submitted again after a rollback.

**Test:** `a_change_that_cannot_wait_in_the_outbox_is_refused`.
