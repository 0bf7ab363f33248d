# Bots with many addresses stayed out of debt

**How it showed.** `each_attack_shows_at_its_node_and_rate_and_honest_players_show_none` failed in its last step. Of 500 unread
requests a second from 256 networks, the page showed under half after a minute, or no flood at all.

**Cause.** The first fix for [one bot's neighbours](one-bot-put-its-network-in-debt.md), which was never released, forgave a
network three times as fast as before. Each of those networks wastes about that much, so it came into debt late or never, and only
debtors' requests count as excess. Two bots that kept on also left their network in good standing.

**Fix.** A network has the allowance and the forgiveness that it had in 0.3.0, and is spared only the debt of one address. That step
now takes 20 s.

**Tests.** `a_network_is_forgiven_no_faster_than_an_address` and `two_bots_that_keep_on_keep_their_network_in_debt`. The test
that failed is unchanged.

**Cost.** None against 0.3.0.

Found by: the full test run.
