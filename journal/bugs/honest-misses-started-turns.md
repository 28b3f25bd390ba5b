# Honest neighbours' departures made a player ask in turn, which slowed it beside a slow origin

Found as new. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** With an origin of 1 Mbit/s, 18 honest players and 1 MiB, the last player waited 35.3 s where it had waited 28.9 s before
[turns](colluders-hold-the-last-blocks.md). Those are means of 24 simulated seeds, each good to about 1.3 s.

**Cause.** A link that ended after a mix had added nothing counted as a letdown. Behind a thin source honest holders miss all the time, and idle links are often changed.
So players went by turns, in which no request moves from the slow origin to a quicker neighbour.

**Fix.** Such misses count only if the link has brought no block. An attacker gains little: a block forgives one letdown more than it did. The mean is now 31.6 s.

**Test.** `misses_of_neighbours_that_have_delivered_start_no_turns` in `crates/protocol/tests/rules/turns.rs`.

**Cost.** That launch is still about 9% slower than without turns, because an honest neighbour that has only missed looks like a colluder.

**Independent check.** Read only. A useless block also counts as brought, but it, or the cancellation before it, is a letdown itself. So only useful blocks buy anything.
