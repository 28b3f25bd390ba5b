# A clock that ran fast was never refused

Found as new. Severity S2. Partly mended.

**Found by.** An independent tester of the core.

**How it showed.** A player's wall clock and monotonic clock both ran fast, as they do while a time service slews them. It got 3 s ahead, beside right
origins and neighbours, and went on trading.

**Cause.** An origin that falls behind the time that it once shared with a peer is not believed against that time, since that is how its freeze looks.
But the shared time is carried forward on the peer's monotonic clock, and to a fast one every origin falls behind.

**Fix.** A freeze loses time at once, and a drift bit by bit. When every origin has done the latter, none doubts itself, and none of several
neighbours tells the peer's time, the peer forgets the earlier times.

**Test.** `a_clock_that_runs_fast_is_refused_and_stays_so_when_it_runs_true_again` in `crates/protocol/tests/rules/drifting_clocks.rs`. Two more there
show that slow origins, and sudden losses, still refuse no right clock.

**Cost.** A right clock is now refused if its origins and all its neighbours slew back together, and no origin doubts itself. It sees just what a fast
one does.

**Still open.** A clock that runs fast is served if an origin is its only neighbour, or a neighbour drifts with it. No fix is possible: it sees just
what it would if the origins ran slow. No bad block passes for it. The expected failure is
`a_clock_that_runs_fast_is_refused_though_an_origin_is_its_only_neighbour`.
