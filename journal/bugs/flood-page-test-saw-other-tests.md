# The test of the flood page saw other tests' traffic

**How it showed.** Beside many other tests, `each_attack_shows_at_its_node_and_rate_and_honest_players_show_none` found a second
node flooded, by "forged segments".

**Cause.** Without XDP the page shows the kernel's counts of such segments at one node of the host, and all tests shared one network.

**Fix.** The test has a network namespace of its own. Its steps, rates and bounds are unchanged.

**Cost.** It needs root, as the other tests behind `program-tests` may.

Found by: a run of the tests under load.
