# A list of seeders does not spare a lone origin

Found as new. Severity S3. Open.

**Family.** Servers.

**Found by.** An independent test of the core, on real processes.

**Promises.** S1.

**How it showed.** With a long list and one origin, 20 of 20 players called that origin at their start, in 2 of 2 runs. With two origins 8 did, as designed.

**Cause.** By reading, `next_origin` in `mesh/origins.rs` goes on until it counts two origins, and the spared one is still untried, so it is due.

**Fix.** None yet. Left to try: want no more origins than the manifest has.

**Test.** In the expected failure below, all 30 players call a lone origin, and one calls if there are two.

**Cost.** None.

**Still open.** If a game has only one origin, every player calls it at the start, however many seeders are listed.
The expected failure is `a_long_list_spares_a_lone_origin_as_it_does_two`, in `crates/protocol/tests/rules/listed_seeders.rs`.
