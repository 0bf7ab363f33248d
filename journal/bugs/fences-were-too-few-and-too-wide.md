# Some reruns put up no fence, and other fences held up uploads

Found by a tester of upgrades, and by reading.

**How it showed.** A cancelled `retire` landed after a rerun of `publish --each`, of an add-only key's publish, or of one that added a delta. A cancelled
`channel set` landed after `channel delete`. Meanwhile a loop of `expire` or `retire --older-than` failed uploads of 0.4.

**Cause.** A [fence](cancelled-change-lands-later.md) voided every order about its names. That was too costly for frequent commands, and too much power for an add-only key.

**Fix.** A fence says which orders it voids. That of a rerun voids only retires and purges, and any key may put it up. Those of `expire`, `--older-than` and the undos
spare uploads that revive nothing. `channel delete` puts one up.

Many servers may publish into one folder, and their fences could void every try of a retire. So once one is overtaken, the leader holds such fences back for 3 s.

**Tests.** `the_fence_of_an_expiry_or_a_rerun_voids_no_upload`, `an_add_only_key_voids_a_cancelled_retire_but_leaves_time_to_sign_it_again`, and `cancelled.rs`.

**Cost.** One small commit for each `--each` and each deleted channel. A stolen add-only key can delay retires in its folder until it is revoked. A `retire` or `expire`
of 0.4 that meets a fence still fails: it does not sign again, and nothing tells its order from a cancelled one.
