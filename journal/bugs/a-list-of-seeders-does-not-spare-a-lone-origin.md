# A list of seeders does not spare a lone origin

Found as new. Severity S3. Mended.

**Found by.** An independent test of the core, on real processes.

**How it showed.** With a long list and one origin, 20 of 20 players called that origin at their start, in 2 of 2 runs. With two origins 8 did, as designed.

**Cause.** By reading, `next_origin` in `mesh/origins.rs` goes on until it counts two origins, and the spared one is still untried, so it is due.

**Fix.** A peer wants no more origins than the game has.

**Test.** `a_long_list_spares_a_lone_origin_as_it_does_two`, in `crates/protocol/tests/rules/listed_seeders.rs`, was the expected failure. All 30 of its players called a lone origin.

**Cost.** A peer that has found a lone origin full does not call it again while it has a route and blocks, as with two origins.
