# A wrong clock was not refused while no origin was in reach

Found as K17, C7. Severity S3. No fix is possible.

**Family.** Wrong clocks.

**Found by.** The independent reviews of what the documents admitted; and of the checker and the tests.

**Promises.** 5e.

**How it showed.** Players that had been refused for 12.8 s of error were admitted again when their last stamps lapsed. Others had no route
yet, or jumped ahead during a cut, and were not refused until a stamp came.

**Cause.** Only stamps refused, and they lapse after `8T` so that a wrong origin that has died strands nobody.

**Fix.** The lapse is mended, and what is left cannot be. A refusal outlasts its stamps while every neighbour's clock is more than `2S` away, or there is no neighbour. A right peer that can finish has a right neighbour,
which ends it.

**Test.** `a_refusal_outlasts_its_stamps_until_one_neighbour_agrees_with_us` and `a_refusal_does_not_end_for_want_of_neighbours` in `crates/protocol/tests/rules/whose_clock.rs`.

**Cost.** A right peer that a wrong origin refused stays refused while all its neighbours lie.

**What cannot be decided.** No word of an origin's that was given since the peer started, or since its clock moved, can reach it.

1. The peer is an hour off, among right neighbours. 5e asks that it be refused.
2. It is right, and its neighbours are attackers who do just what those do, with an hour added. 5f asks that it be served.

It hears the same in both, so it is served. We went through the evidence that is left, and none of it parts the two.

- *Seeders* are neighbours like any other. They can lie, or share a wrong source of time: `players_finish_though_every_server_was_wrong_from_the_start` has that.
- *An old stamp, handed on by a neighbour,* says only that time has reached its value, so it could never refuse a clock that is ahead. Nor one that is behind:
  in the second history an origin was once an hour ahead, and the attackers kept a stamp. A stamp with our own nonce is different, since the origin is there to take it back.
- *The order of keys* shows how much time has passed since a stamp of our own, and is used for that. Without one it names no time.
- *A step forward* in our own clock may be the repair of a freeze. A step back is refused.
- *The system's word that its clock is [synchronised](../whose-word-on-the-time.md)* can only speak for a clock. Many right clocks lack it.
- *An earlier refusal* ends when a neighbour shares our time, because two that are wrong alike hear what two right ones hear after a wrong origin has refused them and died.

**Independent check.** It kept 59 stress launches that broke a promise about clocks. [Their verdicts](../who-still-does-not-finish.md#the-kept-launches) are in one table: in 27 of them no path to a right origin
could be found at any moment of the time allowed, so the two histories above apply.
A second developer let a refusal end for want of neighbours, and that test then failed.

**Since then.** [A refusal stands until a stamp ends it](../clocks-by-true-time.md), whoever agrees with the clock, and an addition to promise 5e names what is left.
`a_refusal_outlasts_its_stamps_whoever_agrees_with_us_or_has_left` and `neighbours_refuse_no_clock_with_no_origin_in_reach_and_its_first_stamp_does` in `crates/protocol/tests/rules/whose_clock.rs` replace the tests above.

**Still open.** While no origin that knows the time can be found, a wrong clock is refused only if earlier stamps or keys show it. Promise 5e allows that, and no bad block passes for it.
