# One bot put its whole network in debt

**How it showed.** Beside one address that had sent junk, a neighbour in its /24 became a debtor with its first idle
connection. `every_forger_is_in_debt_and_nobody_else_is` failed now and then: it passed only if it read the gauge
before the sweep that charges that connection.

**Cause.** An address's debt stops at twice its allowance, and a network's allowance was exactly that. A network was
also forgiven no faster than one address, so a bot that kept on used all of the forgiveness too.

**Fix.** A network is not charged for what one of its addresses wastes beyond that address's own allowance. One bot so leaves
a whole allowance to the others, and a second one puts the network in debt. A first try gave networks a larger allowance, and
[let bots hide](scattered-bots-stayed-out-of-debt.md).

**Tests.** `a_bot_leaves_its_neighbour_all_that_an_address_may_waste`. The test in `tests/flood.rs` now waits until the
neighbours have been charged, and so fails every time without the fix.

**Cost.** A network of bots has one more allowance, once. A bot that stays just out of debt uses up its network's forgiveness, so
what its neighbours waste then counts until one of them takes content.

Found by: the audit of 0.3.0.
