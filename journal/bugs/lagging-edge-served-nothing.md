# An edge that was behind a large publish served nothing

**How it showed.** With CUBIC at 400 ms and 2% loss, an edge refused a cached file for over a minute after 18,600 files were
published. With BBR, a publisher that went flat out had it refuse one for 74 s of 83.

**Cause.** Any entry that an edge lacks may retire any name, so it [serves none](edge-served-retired-names.md) from a catalogue
that is 8 s old. The only way to learn of a retire was to copy every entry before it.

**Fix.** Such an edge asks which names the missing entries withdraw (`follower/src/withdrawals.rs`), and a replica signs the answer.
The statement names the head of the edge's own bulletin, so it needs no nonce, no core can shorten it, and bulletins keep the format
that released launchers decode. The edge cuts downloads of those names, answers "busy" for them, and serves the rest. The limit of
8 s now applies to what it knows of withdrawals.

Compressed pages, or several links, would only have moved the size of publish at which it stops. A core's own word would let one
stolen core keep a retired name in service.

A tester found that the first version kept its idle link to a core of 0.3.0, and so never saw that core's upgrade. It now dials again
(`an_edge_that_is_behind_serves_again_once_its_core_is_upgraded` in `tests/cluster/relay_disks.rs`).

**Tests.** `an_edge_that_is_behind_a_large_publish_still_serves_its_live_names` in `tests/programs/lag.rs`, and
`follower/tests/following/withdrawals.rs`, which also has cores lie. On the path above, the file is now refused for 0 s of 80, and a
retired one is last served 2 s after its retire.

**Cost.** A new request on catalogue links of level 2, so the edge, its core and that core's replica must all be upgraded. While an
edge lags, a replica reads each new entry once more for it. The edge keeps up to 16 MiB of names.

Our client and channels needed [a further fix](lagging-edge-proved-no-name.md).

Found by: the audit of 0.3.0.
