# An origin's small clock error came out of its players' allowance

Found as J12, C7, B39. Severity S2. Mended.

**Found by.** The independent reviews of checks, proofs and expulsion; and of the checker and the tests.

**Promises.** 5f.

**How it showed.** An origin 300 ms ahead refused a player 300 ms behind for good, though 500 ms are allowed.

**Cause.** An origin that was not outvoted stated its own time as exact.

**Fix.** That case is mended, and what is left needs another source of time. Its stamps reach from its own time to the median of the neighbours that agree with it. If none does, they reach `S` towards one that
could still be right. At first we let those further off vote too, but then a group of wrong clocks acquitted itself (seed 222). A stamp sets a
clock only if its span and its round trip together are within `2S`, so a correction is as close as before.

Since then, [a synchronised clock now outranks all others](../whose-word-on-the-time.md). The player is served if its own clock is synchronised, or it hears a right origin that is.
That is tested by `only_a_synchronised_origin_refuses_a_synchronised_newcomer` and `a_synchronised_origin_decides_whatever_seeders_and_another_origin_say` in `crates/protocol/tests/rules/synchronised_clocks.rs`.

**Test.** `clocks_that_are_all_within_the_skew_finish` in `lab/sim/tests/wrong_origins.rs`, and
`an_origins_small_error_does_not_come_out_of_its_players_allowance` in `crates/protocol/tests/rules/origin_clocks.rs`. The real player now saves.

**Cost.** Where most of an origin's neighbours are off to one side, a clock up to `2S` off on that side [is served](a-crowd-of-wrong-clocks-passes.md).

**What cannot be decided.** No peer has any source of time but its own clock and messages. So adding one amount to every wall clock changes nothing that any of
them can see, other than by that amount. Take `S` as 500 ms.

1. The origin and six players are 300 ms ahead, and one player is 300 ms behind. 5f asks that the one be served.
2. The same launch, 300 ms later: those seven are right, and the one is 600 ms behind. 5e asks that it be refused.

Every clock reads the same at every event in both, so any protocol does the same in both, and breaks one of the promises. The evidence is as one-sided as it can
be, seven clocks to one, so we refuse. To serve would be to allow `2S` in every swarm whose clocks are right.

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. `a_slow_clock_within_the_skew_finishes_though_all_others_are_fast` in `lab/sim/tests/wrong_origins.rs` now passes. An origin that names no time server is believed, which is [a stated limit](../../docs/spec/checking.md#clocks): by default its right players correct themselves and finish.
