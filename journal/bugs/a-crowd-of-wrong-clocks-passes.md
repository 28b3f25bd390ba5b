# A wrong clock passes if most of an origin's neighbours lean its way

Found as B47. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**Promises.** 5e.

**How it showed.** In a simulation, four players were 0.4 s behind a right origin, with 0.5 s allowed. A fifth, 0.8 s behind, was served, and the
checker reports 5e. It excuses a crowd that is further off, since the origin then doubts itself.
In an independent test, six players who were all eight days slow, and had `--correct-clock --unconfirmed`, installed by an expired channel. One alone did not. That is probably this fault too, but it was not traced.

**Cause.** Set every clock there 0.4 s ahead, and all are within `S`. Every message is the same
but for a shift of all wall clocks. 5e asks that the fifth be refused in one history, and 5f that it be served in the other.

**Fix.** With no other source of time, none can keep both. It is served, since no check of a block rests on a clock, and [refusing it](two-small-clock-errors.md) strands
right players. The promises are left as they were. The checker reports this case, but [excuses more crowds](origins-share-a-wrong-time.md) than it did.

Since then, [a synchronised clock now outranks all others](../whose-word-on-the-time.md). Such an origin takes no votes. For any other, the two histories above remain.
That is tested by `no_crowd_moves_a_synchronised_origins_time` in `crates/protocol/tests/rules/synchronised_clocks.rs`.
`no_crowd_gets_a_wrong_clock_past_a_synchronised_origin` has whole launches, and `a_synchronised_origin_refuses_a_whole_crowd_of_wrong_clocks` real processes.

**Test.** The expected failure below, in `lab/sim/tests/wrong_origins.rs`.

**Cost.** [A synchronised origin that is wrong is believed](a-time-service-does-not-notice-a-freeze.md).

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. `a_wrong_clock_is_refused_though_most_others_lean_its_way` in `lab/sim/tests/wrong_origins.rs` now passes.
