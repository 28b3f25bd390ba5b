# Players that lose every region's seeders hear of a polluter late

Found as new. Severity S2. Open.

**Family.** Late expulsions after an outage.

**Found by.** An independent test of the core, on real processes.

**Promises.** 4a.

**How it showed.** All listed seeders died just after a key, and a polluter struck. Both origins were up, and expelled it within 0.7 intervals. Players whose only neighbours were seeders took 2.13 to 2.30, in 4 of 4 runs, at the default terms and a round trip of 100 ms.
With one region left they took 1.3 to 1.4. **This is a regression:** one run of 8d381e4a took 1.09.

**Cause.** By reading, [the rule that spares the origins when a region fails](../a-region-that-fails.md). A player notices the loss only when its next stamp is late, over T after the last. `mesh/listed/outage.rs` then leaves for a region that it only believes to be up, and bars all dials to origins for another T/2 to T. A handshake and the log come on top.

**Fix.** None yet. Left to try: end the sparing once the new region's first dials go unanswered, and count it from the last stamp, so that it ends by 3T/2.

**Test.** In the expected failure below, 16 of 20 players have called no origin 3T/2 after the crash. It does not time an expulsion. The older test beside it allows 5T/2, and so missed this.

**Cost.** None.

**Still open.** If all seeders of a long list fail at once, players that have no other neighbour can take 2.3 key intervals to shut a polluter out, though the origins are up. That is worse than in 8d381e4a.
The expected failure is `a_player_whose_every_region_fails_calls_the_origins_within_an_interval_and_a_half`, in `crates/protocol/tests/rules/listed_seeders.rs`.
