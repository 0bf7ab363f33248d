# The default edge had no room to receive a flood

**Showed:** on the recommended four cores a warm edge kept 48-62%, and real players on a cold one 61-65%.

**Cause:** three workers left one core to receive, which loses over half of all packets. The guide did not say how many queues a card should have.

**Fix:** a node leaves half of its cores, up to three, or a quarter if that is more. The guide sets the card's queues to match, and the log and
`status` say when the host lacks that room. `lab bench --as-installed` measures that set-up. Warm, it keeps 78-94%, and goodput in the flood rises from
5,200-6,900 MB/s to 8,800-9,400. Real players on a cold edge keep 89-95%.

**Test:** `cores_are_left_for_receiving`, and `a_card_needs_two_queues_on_cores_that_no_worker_needs`. `an_edge_says_that_it_lacks_room_to_receive_on_a_card_with_one_queue`
runs a node on a veth's real queues. The check has not met a real card, and its remedy failed to say that virtio refuses new queues while XDP is attached.

**Cost:** a third of the workers on four cores. By our client the rig shows none (9,400-12,000 MB/s against 9,700-10,900), since its players cannot fill three. A crowd by plain
HTTP gets 15,000-18,000 from two workers, and 22,600-26,500 from three on six cores.

**Tried,** with two workers on four cores, in single runs: four queues kept 45%. Three queues kept 62% warm and 11-50% with a crowd, whose downloads still failed.

**Open:** by plain HTTP a warm edge kept 58-74%. Two cores still lose a sixth of all SYNs, and stock TCP repeats one after a second, so the workers idle. With the rig's
receiving threads not real-time, and so never paused, one run kept 75%. The rig stays as it was. In single runs, the children's congestion control kept 52%, and
RPS onto the workers' cores 78% of a peace that was 30% lower. Since [the workers do more of the sending](flood-fails-downloads.md) it keeps 73-91%, but a
download still fails now and then (`lab rows flood/warm-http`).

Three workers, if they are set, miss as before (`lab rows flood/three-workers`). [overrun](../overrun.md) has the tries for one receive core.

Found by: the audit of 0.3.0.
