# One sample missed the bot that should yield

`an_address_that_downloads_keeps_no_neighbour_out` failed in 18 runs of 400. A full edge looks for room in a random sample of 16
connections. That was sized for a flood that holds half of the table. But only the bot's own address yields to its neighbour, and here
that held a quarter to a third, so about one newcomer in 200 was refused.

An address that holds no place now gets up to three samples, and the test failed in none of 400 runs. A larger sample would have cost every
eviction three times as much. This way only a refusal does, and only of an address that is not connected. Its cost in a flood from
very many addresses was not measured.
