# A wrong origin that only one peer could reach refused the swarm behind it, though it had evidence of its error

Found as new. Severity S2. Mended.

**Found by.** A developer, in stress launches with wrong origins (seeds 32006752 and 32009559).

**How it showed.** The only origin lost 8 s in a freeze. Its one neighbour and the peers behind that had seen its time go back, and went on. Five players who came later were refused, and never saved. In the second launch a wrong origin doubted its clock, until all its neighbours but one had finished and left. It then refused everybody.

**Cause.** It takes two neighbours to make an origin doubt its clock, so that a wrong clock cannot pass by being the only caller.

**Fix.** One is enough if its wall clock and its monotonic one have leapt ahead of the origin's together. No fault of that neighbour's looks like this: a step moves only one of them, and a freeze holds both back. The origin
keeps the last vote to have left, since a long freeze ends the link. One is also enough to keep up a doubt that several raised.

That doubt was still lost with its last doubter (see the independent check). Now a clock that has been doubted stays discredited until some neighbour agrees with it. Meanwhile one dissenter is enough, two that differ get a span
with no end, and with no votes at all the origin refuses nobody.

**Test.** `a_frozen_origin_that_only_one_seeder_reaches_refuses_no_newcomer` in `lab/sim/tests/wrong_origins.rs`, and
`a_doubt_ends_when_somebody_bears_the_origin_out_and_not_when_a_doubter_leaves` in `crates/protocol/tests/rules/origin_clocks.rs`. There too, and failing without the second fix: `a_doubt_outlasts_a_restart_of_the_last_doubter`,
`a_doubt_outlasts_a_caller_that_agrees_with_nobody` and `an_origin_that_was_outvoted_refuses_nobody_until_it_is_borne_out`.
With the second tester's script on real processes, the newcomer then saved in 2 s after a pause, a cut, a restart and a third time (4 of 4; without the fix, 0 of 3). In the run with the pause, the seeder had been refused and admitted again; we did not find out when.

**Cost.** A liar that is an origin's only neighbour can make it doubt its clock, as any two could already. A wrong clock that is left alone with a doubting origin is served, and the checker may call that doubt needless. So is [one that comes alone later](a-wrong-clock-alone-with-a-doubted-origin.md), if nobody has backed the origin since. [A neighbour that never heard the origin before](one-wrong-origin-refuses-right-clocks.md) still cannot make it doubt, and an origin that restarts has heard nobody.

**Independent check.** On real processes, newcomers saved in 16 of 16 runs after freezes of 3 to 40 s, and in neither of 2 without the fix. But when the one seeder was restarted after the freeze, the origin ceased to doubt its clock, and the seeder and the newcomers were refused and did not save (2 of 2).
A second tester saw a wrong origin keep its doubt when one of two doubters left (2 of 2). But the doubt ended, and a newcomer was refused and did not save, once the other was paused, cut off or restarted, or a clock with a third time called (8 of 8).
A second developer undid each of the first two fixes alone, and its test then failed.
An independent tester reran the five cases in which the doubt had been lost (the doubter paused, cut off or restarted, a third time, and a restart
after a freeze), and the newcomers saved in each.
