# A source that mended scattered rot was banned by all its neighbours

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the swarm's promises, and a developer who traced the slowest expulsions of `bad-origins`.

**How it showed.** An origin found and mended several rotten generations in one interval. Every neighbour banned it for `flood` in the same instant,
for 2, 4 and then 8 intervals. Nobody got keys from it meanwhile, and it shut out a polluter after up to 3.7 intervals. In `bad-origins` that happened
in 7 of 30 runs, and took expulsion to 1.89 intervals, so the test could have failed by chance.

**Cause.** A peer may go back from `HaveAll` to `Have` only twice in an interval, since each neighbour must then tell it all its ranks. Our own sender
did so at every generation.

**Fix.** After it has taken `HaveAll` back, a peer waits for an interval before it says it again. Its ranks still go out, so what it has mended can be
asked for.

**Test.** `a_source_that_mends_much_rot_takes_back_have_all_only_once_in_an_interval` in `crates/protocol/tests/rules/lingering.rs`, which fails
without the fix. The tester's script now shows no ban, and 0.43 intervals.

**Cost.** For up to an interval after a repair, neighbours go on telling the source their ranks.

**Independent check.** An independent tester reran the first case once, with 100 rotten generations: nobody was banned, and the polluter was shut out
after 0.66 intervals.
