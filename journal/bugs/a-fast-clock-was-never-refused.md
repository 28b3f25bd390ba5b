# A clock that ran fast was never refused

Found as B4. Severity S2. Mended.

**Found by.** An independent tester of the core.

**Promises.** 5e.

**How it showed.** A player's wall clock and monotonic clock both ran fast, as they do while a time service slews them. It got 3 s ahead, beside right
origins and neighbours, and went on trading.

**Cause.** An origin that falls behind the time that it once shared with a peer is not believed against that time, since that is how its freeze looks.
But the shared time is carried forward on the peer's monotonic clock, and to a fast one every origin falls behind.

**Fix.** A long freeze loses time at once, and a drift bit by bit. When every origin has done the latter, none doubts itself, and no neighbour tells
the peer's time though several are players, the peer forgets the earlier times. The tester's player was then refused 3.9 s after it had passed the
allowed skew, and stayed so.

Since then, [a synchronised clock now outranks all others](../whose-word-on-the-time.md). Beside such an origin, a peer needs no other neighbour to find that it runs fast.
That is tested by `a_clock_that_runs_fast_is_refused_though_a_synchronised_origin_is_its_only_neighbour` in `crates/protocol/tests/rules/synchronised_clocks.rs`.

**Test.** `a_clock_that_runs_fast_is_refused_and_stays_so_when_it_runs_true_again` in `crates/protocol/tests/rules/drifting_clocks.rs`, which fails
without the fix. Three more there show that slow servers, and large losses, still refuse no right clock.

**Cost.** A right clock is now refused if its origins and all its neighbours, two players among them, lose time together bit by bit, and no origin
doubts itself. It sees just what a fast one does.

**Independent check.** An independent tester broke the first form, in which servers counted among the several neighbours. Two origins that shared a
slow clock, or froze twice for 0.4 s, then stranded a right player. `nor_one_that_has_only_servers_for_neighbours` shows that this is mended.
An independent tester saw clocks that ran 1%, 8% and 15% fast refused, and broke the first form with servers that lost time together (4 cases of 4).
After the second fix those four refused nobody, the first case was still refused in 3.6 s, and a fast clock with fewer than two players beside it was
served, as the page says.

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. A peer no longer holds an origin to an earlier time. `a_clock_that_drifts_is_refused_whoever_its_neighbours_are_and_stays_so_when_it_runs_true_again` in `crates/protocol/tests/rules/drifting_clocks.rs` shows it.
