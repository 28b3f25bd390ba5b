# An origin whose system wrongly calls its clock synchronised is believed

Found as new. Severity S3. Partly mended.

**Found by.** A developer, in 100 stress launches with `--wrong-origins --time-service`. It is the cost of [trusting a synchronised clock](../whose-word-on-the-time.md).

**Promises.** 5e, 5f.

**How it showed.** In seeds 26 and 42 the only origin was frozen for 10 and 14 s, and then refused right players. The simulator's time service never notices a freeze, so they never saved.

**Cause.** The kernel goes on calling its clock synchronised until its service next checks. So the origin needs a neighbour whose two clocks have leapt ahead since an earlier vote. In seed 26 the freeze ended every link, and the origin remembered only one vote.
In 42 it was restarted as well, and remembered none.

**Fix.** It remembers the last 256, by their keys, and also takes another origin that is ahead for a sign. Seed 26 holds. In what is left, two histories give the same inputs:

1. An origin was frozen unseen, or its time service is wrong, and its players are right. Or it is right, and [they are wrong alike](a-crowd-of-wrong-clocks-passes.md). They are refused.
2. An origin was frozen, and all its players saw that. Or all its players lie. It doubts its clock.
3. An origin was frozen, and one player lies that it was not. Or it was not, and all the others lie. It trusts its clock.

**Test.** `a_long_freeze_of_a_synchronised_origin_strands_nobody` in `lab/sim/tests/clocks.rs`, whose launch failed without the fix. The expected failures are there and in `crates/protocol/tests/rules/synchronised_clocks.rs`.

**Cost.** About 40 KB at an origin. In an independent test, 14 of 40 right newcomers were refused for a moment after an origin's freeze of 1 s. Before clocks counted as synchronised, it was one of 80.

**Still open.** If an origin's time service is wrong, or has not yet noticed a freeze of its machine, the origin can refuse newcomers with right clocks until that is mended. With a second, right origin that is synchronised, or players who saw the freeze, a newcomer is refused only for a moment. Liars that are an origin's only players can feign a freeze, and so get a fast clock served.
The expected failures are `nor_does_it_if_the_origin_is_then_restarted`, `a_synchronised_origin_that_was_frozen_doubts_its_clock_among_newcomers` and `a_synchronised_origin_ignores_liars_that_are_its_only_players`.
