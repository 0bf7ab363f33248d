# A new relay was healthy before it could take names

**How it showed.** On a loaded machine, `delivery_goes_on_at_150_ms_with_any_two_down_while_a_third_reboots` once got a 504 in its set-up.
That run's logs are gone, and twelve such set-ups at once all passed. So this cause gives the same answer at the same step, but is not proved to be that run's.

**Cause.** A new node syncs its catalogue's era before it takes any entry. If the registry had no entries yet, the first bulletin already made the catalogue
complete, and the node healthy. With that sync still waiting for a busy disk, a request for the first name waited 8 s for its entry, and got 504.

**Fix.** A bulletin with no entries shows the catalogue to be complete only once its era is saved. The set-up is unchanged.

**Test.** `a_new_relay_of_an_empty_overlay_is_healthy_only_once_it_can_take_names`. Without the fix both relays are healthy, and the name gets 504.

**Cost.** The first start of an overlay waits for that sync.

**Rejected.** Taking entries before the era is saved. After a crash they would be on disk under another era.
