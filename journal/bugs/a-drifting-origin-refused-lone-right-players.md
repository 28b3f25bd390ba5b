# An origin whose clock drifted refused lone right players, though it had been outvoted

Found as new. Severity S2. Mended.

**Found by.** An independent test of [the rules on former neighbours](a-wrong-clock-alone-with-a-doubted-origin.md), on real processes. Those rules had caused it.

**Promises.** 5f.

**How it showed.** An unsynchronised origin drifted by 1.2 s. Two right players made it doubt its clock, and left. A third came alone, and stayed refused, if others had finished before the drift, or if the origin had drifted further since.

**Cause.** The votes of those who had left were carried forward on the origin's monotonic clock, which drifts with its wall clock.

**Fix.** Such a vote is taken to be out by up to an eighth of the time since, which is the most that any system slews a clock.

**Test.** `an_origin_that_has_drifted_since_others_left_still_takes_a_lone_clocks_word`, which failed before the fix.

**Cost.** A former neighbour's word holds against a lone wrong clock only for eight times that clock's error.
