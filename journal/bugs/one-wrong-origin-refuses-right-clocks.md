# One origin whose clock went wrong got right clocks refused

Found as H4, C7. Severity S2. Partly mended.

**How it showed.** A lone origin was stepped by 30 s, and its two players stayed refused. One that thawed got 22 of 23 peers refused for up to 0.6 s.

**Cause.** It took three neighbours to outvote an origin. The origin ignored a step that it could see in its own clock. And a peer noticed that
an origin had lost time only if two origins had agreed before.

**Fix.** Two neighbours are enough. After a step an origin states both times, until more neighbours agree with the new one than with the old.
A peer keeps the last time that it shared with each origin, and an origin that falls behind that cannot refuse a clock that has kept it.

**Test.** `a_lone_origin_that_goes_wrong_refuses_nobody_however_few_its_players` in `lab/sim/tests/wrong_origins.rs`,
`after_a_step_both_times_are_stated_until_the_step_is_undone` in `crates/protocol/tests/rules/origin_clocks.rs`, and
`a_lone_origin_that_loses_time_refuses_no_clock_that_it_once_agreed_with` in `whose_clock.rs` beside it. On real processes the step now refuses nobody.

**Cost.** If a peer and its only origin were both ahead by as much, and only the origin is put right, the peer is still served.

**What cannot be decided.** An origin is 5 s ahead from its start, and its one player is right. Or the origin is right, and the player 5 s behind.
Every message is the same but for a shift of all wall clocks, and 5f asks for the opposite of 5e. Here the tie goes to the origin, whose
clock somebody looks after: otherwise any wrong clock would pass by being the first to call.

**Independent check.** [Liars beside an origin that was stepped](origins-share-a-wrong-time.md) once, twice or by degrees got no right clock
refused, if that origin had been right at its start.

**Still open.** An origin whose clock was already wrong when its only neighbour came refuses that neighbour, until a second one comes or the
player uses `--correct-clock`. The expected failure is `one_player_finishes_beside_an_origin_that_was_wrong_from_the_start`.
