# A wrong clock was not refused while no origin was in reach

Found as K17, C7. Severity S3. Partly mended.

**How it showed.** Players that had been refused for 12.8 s of error were admitted again when their last stamps lapsed. Others had no route
yet, or jumped ahead during a cut, and were not refused until a stamp came.

**Cause.** Only stamps refused, and they lapse after `8T` so that a wrong origin that has died strands nobody.

**Fix.** A refusal outlasts its stamps while every neighbour's clock is more than `2S` away. A right peer that can finish has a right neighbour,
which ends it.

**Test.** `a_refusal_outlasts_its_stamps_until_one_neighbour_agrees_with_us` in `crates/protocol/tests/rules/whose_clock.rs`.

**Cost.** A right peer that a wrong origin refused stays refused while all its neighbours lie.

**What cannot be decided.** A peer is an hour ahead, among right neighbours. Or it is right, and they all lie by an hour. It hears the same, and 5f
says that liars must not get it refused. A step forward tells it no more, since that may be the repair of a freeze. And two neighbours that are
wrong alike look like two right ones that a wrong origin refused. In each case the peer is served. So the launch that first showed the lapse
(seed 7502499, with six more attacks in the draw) still breaks 5e: its eleven wrong players share one time.

**Independent check.** Of the 36 stress launches in which a wrong clock had no path to an origin, 35 still break 5e. Of the 13 in which the refusal came late, 8 do.
A ninth, 5107789, now refuses in time but takes 2.05 intervals over an expulsion.

**Still open.** With no origin in reach, a wrong clock is refused only if it has gone back, or was refused before and no neighbour shares it.
No bad block passes for it. The expected failure is `a_wrong_clock_is_refused_with_no_origin_in_reach`.
