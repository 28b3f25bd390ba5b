# Players whose only source is one slow line miss the random launches' deadline

Found as thin-source. Severity S3. Open.

**How it showed.** Eight random launches, about one in 1,600, end with players that have not saved. Seven were run again with a deadline of 1,200 s,
and everyone had saved by 411 s.

**Cause.** Six of those seven have many players behind NATs that reach no origin. Without one they are not introduced to each other, so a slow
relay sends each of them a whole copy. In the other, seed 908269, returning attackers take most of one slow origin.

**Fix.** None. Those behind cones could trade if a public player introduced them, as an origin does.

**Test.** `players_behind_one_slow_relay_finish` in `lab/sim/tests/launches.rs` shows that they are late and not stuck.

**Cost.** None.

**Independent check.** With audits in place, all eight launches still miss the deadline.

**Still open.** Players behind NATs that can reach no origin do not trade with each other, so they finish only as fast as the public peers in their
reach can send each a copy. The expected failure is `players_behind_one_slow_relay_finish_by_the_deadline`.
