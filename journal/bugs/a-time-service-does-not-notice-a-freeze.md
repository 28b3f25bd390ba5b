# An origin whose system wrongly calls its clock synchronised is believed

Found as new. Severity S3. Mended.

**Found by.** A developer, in 100 stress launches with `--wrong-origins --time-service`, and an independent test on real processes. It is the cost of [trusting a synchronised clock](../whose-word-on-the-time.md).

**Promises.** 5e, 5f.

**How it showed.** In seeds 26 and 42 the only origin was frozen for 10 and 14 s, and then refused right players. The simulator's time service never notices a freeze, so they never saved.
An origin whose time service was a minute wrong refused every player. After an origin's freeze of 1 s, 14 of 40 right newcomers were refused for a moment.

**Cause.** The kernel goes on calling its clock synchronised until its service next checks, and cannot know that the service is wrong. The only sign that an origin took was a neighbour whose two clocks had leapt ahead since an earlier vote, and it remembered only one vote.
A newcomer's seals waited only for the first vote that agreed with the origin, which may have been sent early in the freeze.

**Fix.** It remembers the last 256 votes, by their keys. It takes two more signs: another origin that tells another time, and a neighbour that does so and says that it is `Synchronised` itself. That is a new message.
A newcomer's seals wait for most neighbours, as at any other origin. In what is left, two histories give the same inputs:

1. An origin was frozen unseen, or its time service is wrong, and its neighbours are right but unsynchronised. Or it is right, and [they are wrong alike](a-crowd-of-wrong-clocks-passes.md). They are refused.
2. An origin is wrong, and all its players show that. Or all its players lie. It doubts its clock.
3. An origin is wrong, and one player lies that it is not. Or it is right, and all the others lie. It trusts its clock.

**Test.** `a_long_freeze_of_a_synchronised_origin_strands_nobody` in `lab/sim/tests/clocks.rs`. `a_synchronised_crowd_outvotes_a_time_service_that_no_player_bears_out`, `another_origin_shows_a_wrong_time_service_unless_a_player_refutes_it`
and `one_old_vote_does_not_have_a_thawed_origin_refuse_a_newcomer` in `crates/protocol/tests/rules/synchronised_clocks.rs`. Each failed without its fix. `synchronised_players_finish_beside_an_origin_whose_time_service_is_wrong` has real processes.

**Cost.** About 40 KB at an origin. Liars that are an origin's only players can now get a slow clock served, and not only a fast one. An independent test found that a second origin with any wrong time lets honest players do so too. Requiring that the sign tell the winning time has not been tried.

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. The kernel's flag now only feeds a warning. `a_long_freeze_of_an_origin_strands_nobody` in `lab/sim/tests/clocks.rs` has the restart too. An origin that names no time server is believed, which is [a stated limit](../../docs/spec/checking.md#clocks): by default its right players correct themselves and finish.
