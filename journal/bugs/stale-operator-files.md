# Four small faults in the operator's files

| Showed | Cause and fix | Test |
|---|---|---|
| After an upgrade, `overlay add` forgot `--data` | It could not read version 1 of `node.toml`. It uses the common reader | `a_new_node_keeps_its_state_with_those_of_an_earlier_format` |
| Exporting again deleted `edge_hosts` and `[edge_sizes]` | It began with empty settings. It begins with the folder's | `exporting_again_keeps_the_settings_that_were_added` |
| `export launcher --region` took a region with no edge | Any node made a region. It needs an active edge | `a_launcher_is_not_exported_for_a_region_with_no_edge` |
| A killed `apply` left `edges.toml` stale | A rerun had no step, and wrote nothing. `apply --yes` and `sync` rewrite the lists and seeds | `apply_writes_the_edge_list_that_a_killed_run_did_not` |

**Cost:** those two commands write one file for each node.

Found by: the audit of 0.3.0.
