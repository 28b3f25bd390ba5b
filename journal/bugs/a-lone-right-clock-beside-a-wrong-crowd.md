# A lone right clock is refused beside a wrong origin and a crowd that is wrong in another way

Found as B34. Severity S2. Mended.

**Found by.** An independent tester of the fixes, on real processes.

**Promises.** 5f.

**How it showed.** The only origin was 5 s ahead, and three players 10 s behind. A fourth, whose clock was right, was refused and never saved, in 3 runs of 3. With a second right one, all saved.

**Cause.** Set every clock there 10 s ahead. The three are then right, the origin is 15 s ahead and the fourth 10 s. Every message is the same but for a shift of all wall clocks.
5f asks that the fourth be served in one history, and 5e that it be refused in the other.

**Fix.** With no other source of time, none can keep both. A third time is served [once those who tell it would outvote the origin by themselves](a-third-time-was-refused.md). If one voice were enough, an outvoted origin would refuse no wrong clock at all.
The promises are left as they were.

Since then, [a synchronised clock now outranks all others](../whose-word-on-the-time.md). The player is served if its own clock is synchronised, or it hears a right origin that is.
That is tested by `only_a_synchronised_origin_refuses_a_synchronised_newcomer` and `a_synchronised_origin_decides_whatever_seeders_and_another_origin_say` in `crates/protocol/tests/rules/synchronised_clocks.rs`.

**Test.** The expected failure below, in `lab/sim/tests/wrong_origins.rs`.

**Cost.** [A synchronised origin that is wrong is believed](a-time-service-does-not-notice-a-freeze.md).

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. `one_right_clock_finishes_beside_a_wrong_origin_and_a_crowd_that_is_wrong_in_another_way` in `lab/sim/tests/wrong_origins.rs` now passes. An origin that names no time server is believed, which is [a stated limit](../../docs/spec/checking.md#clocks): by default its right players correct themselves and finish.
