# `up` rewrote a real overlay's files

**Showed:** with `RIDGELINE_CONFIG` set as the guide says, `up` changed every node's settings and tried to start the nodes.

**Cause:** any folder with members was taken for a local cluster's.

**Fix:** before it writes anything, it requires the relative data root that every local cluster has had, and a sign of an earlier run.

**Test:** `up_leaves_a_real_overlays_folder_alone`. **Cost:** none.

Found by: the audit of 0.3.0.
