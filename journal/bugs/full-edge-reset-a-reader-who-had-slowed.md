# A full edge reset a reader who had slowed down

**Showed:** a player read 10 MB quickly and then 96 kbit/s. After 20 s a newcomer took its place, though only readers under 64 kbit/s may lose theirs.

**Cause:** the rate was that of content handed to the connection, and a fast reader is handed over a megabyte at once. The timer also began again with each
request, so by our reading a bot could keep a place with 16 KiB in 20 s.

**Fix:** the rate is that of acknowledged bytes, over the time in which bytes were waiting for the peer. That one rule also covers waits for a turn, a parent or the catalogue.

**Tests:** `a_reader_who_slows_to_just_over_a_trickle_keeps_its_place`, and those of `trickle.rs`.

**Cost:** one `ioctl` for each HTTP connection every 2 s.
