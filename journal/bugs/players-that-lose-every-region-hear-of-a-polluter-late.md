# Players that lose every region's seeders hear of a polluter late

Found as new. Severity S2. Mended.

**Found by.** An independent test of the core, on real processes.

**How it showed.** All listed seeders died just after a key, and a polluter struck. Both origins were up, and expelled it within 0.7 intervals. Players whose only neighbours were seeders took 2.13 to 2.30, in 4 of 4 runs, at the default terms and a round trip of 100 ms.
With one region left they took 1.3 to 1.4. **This is a regression:** one run of 8d381e4a took 1.09.

**Cause.** By reading, [the rule that spares the origins when a region fails](../a-region-that-fails.md). A player notices the loss only when its next stamp is late, over T after the last. `mesh/listed/outage.rs` then leaves for a region that it only believes to be up, and bars all dials to origins for another T/2 to T. A handshake and the log come on top.

**Fix.** The origins are spared only if a seeder answers within T/5 of the move, or two round trips.

**Test.** `a_player_whose_every_region_fails_calls_the_origins_within_an_interval_and_a_half`, in `crates/protocol/tests/rules/listed_seeders.rs`, was the expected failure. 16 of its 20 players were late. It does not time an expulsion.

**Cost.** If the surviving seeders are so busy that none answers in that time, a failed region's players call the origins too.
