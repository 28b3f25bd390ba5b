# One origin whose clock went wrong got right clocks refused

Found as H4, C7, B41, B105. Severity S2. Mended.

**Found by.** The independent reviews of the whole cluster under faults; and of the checker and the tests.

**Promises.** 5f.

**How it showed.** A lone origin was stepped by 30 s, and its two players stayed refused. One that thawed got 22 of 23 peers refused for up to 0.6 s.

**Cause.** It took three neighbours to outvote an origin. The origin ignored a step that it could see in its own clock. And a peer noticed that
an origin had lost time only if two origins had agreed before.

**Fix.** Those cases are mended, and what is left needs another source of time. Two neighbours are enough. After a step an origin states both times, until more neighbours agree with the new one than with the old.
A peer keeps the last time that it shared with each origin, and an origin that falls behind that cannot refuse a clock that has kept it.

Since then, [a synchronised clock now outranks all others](../whose-word-on-the-time.md). The player is served if its own clock is synchronised and the origin's is not, or it hears a right origin that is.
That is tested by `only_a_synchronised_origin_refuses_a_synchronised_newcomer` and `a_synchronised_origin_decides_whatever_seeders_and_another_origin_say` in `crates/protocol/tests/rules/synchronised_clocks.rs`.
`a_wrong_origin_does_not_refuse_its_only_player_if_that_is_synchronised` has real processes.

**Test.** `a_lone_origin_that_goes_wrong_refuses_nobody_however_few_its_players` in `lab/sim/tests/wrong_origins.rs`,
`after_a_step_both_times_are_stated_until_the_step_is_undone` in `crates/protocol/tests/rules/origin_clocks.rs`, and
`a_lone_origin_that_loses_time_refuses_no_clock_that_it_once_agreed_with` in `whose_clock.rs` beside it. On real processes the step now refuses nobody.

**Cost.** If a peer and its only origin were both ahead by as much, and only the origin is put right, the peer is still served.

**What cannot be decided.** There is one origin and one player, and neither clock is ever stepped or frozen.

1. The origin is 5 s ahead, and the player right. 5f asks that the player be served.
2. The same launch, 5 s later: the origin is right, and the player 5 s behind. 5e asks that it be refused within an interval and a round trip.

Both clocks read the same at every event in both, and there is nobody else to ask, so any protocol does the same in both. Waiting for a second neighbour
[helps only while 5e allows](a-newcomer-is-refused-for-a-moment.md). The tie goes to the origin, whose clock somebody looks after: otherwise any wrong clock would pass by being
the first to call. The player is not stranded without a word: it says why it waits, and takes the patch from a mirror if there is one.

A swarm behind that one neighbour changes nothing in the argument, since all of it may be 5 s behind as well. But it makes the first history far the likelier, so [that swarm is served](a-swarm-behind-one-neighbour-of-a-wrong-origin.md).
[Two cases with other evidence](a-frozen-origin-with-one-neighbour.md) are mended too.

**Seen since.** In history 8100011, on cores that were 97% busy, a newcomer with a right clock was refused for 0.7 s. Its first stamp came from an origin that had thawed 0.06 s before, behind a cut, while another origin was frozen.
That looks like this case, with an origin that had not yet heard from any other neighbour, and [a recount](a-newcomer-is-refused-for-a-moment.md) waits only so long for them. It was not reproduced, and so that is not proved.

**Independent check.** [Liars beside an origin that was stepped](origins-share-a-wrong-time.md) once, twice or by degrees got no right clock
refused, if that origin had been right at its start.

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. `one_player_finishes_beside_an_origin_that_was_wrong_from_the_start` in `lab/sim/tests/wrong_origins.rs` now passes. An origin that names no time server is believed, which is [a stated limit](../../docs/spec/checking.md#clocks): by default its right players correct themselves and finish.
