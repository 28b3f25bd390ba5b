# A frozen origin outranked a synchronised one

Found as new. Severity S2. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**Promises.** 5e.

**How it showed.** A player and an unsynchronised origin were frozen together for 6 s. The player was still admitted 12 s later, beside a right, synchronised origin.

**Cause.** [A peer took the rank from a synchronised origin that leapt ahead](a-synchronised-clock-was-trusted-too-far.md), in case its time service had stepped it wrongly. To a frozen player, every right origin seems to have done so.

**Fix.** That rule is gone. The origin knows whether it was stepped, and the peer does not. So a stepped origin drops its mark, and states both times, until more neighbours agree with the new one than with the old.
A wrong step then refuses nobody, even with no second origin.

**Test.** `a_player_that_was_frozen_with_one_origin_is_refused_by_another_that_is_synchronised` and `a_step_costs_the_mark_until_the_system_says_yes_and_the_new_time_has_more_backers`. Each failed before the fix.
The second replaces two tests of the earlier rule.

**Cost.** [An origin that was put right doubts its clock](a-repaired-origin-goes-on-doubting.md) while most of its neighbours keep its old time, though it is synchronised.
