# A right clock was refused until a wrong origin had come to doubt itself

Found as new. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** On real processes, a newcomer's first stamp came from an origin that had thawed 70 ms before, and it was refused for 0.7 s. In 66
simulated launches of 38 players and two liars, up to five right clocks were refused where an origin was frozen or wrong from its start. All finished.
In six of ten later histories, seeders and older players were refused too, for up to 0.5 s, when all the origins in their reach had just thawed.

**Cause.** The origin stamped seals before it had read the votes that make it doubt, and peers acted on the first such stamp. An older peer should have known
better, but a seal that had waited out the freeze fitted both times, and replaced the time that the peer remembered. And it remembered none for an origin that was new to it.

**Fix.** 5e allows an interval to notice a wrong clock, and 5f no time to refuse a right one, so part of that interval goes on gathering evidence.
An origin asks its neighbours again before it answers a new dissenter. A forwarder keeps back a stamp whose time has just gone back. A peer asks again before a slow or doubted stamp
refuses it for being ahead, keeps the time that it remembers, and holds a new origin to it for a moment.

**Test.** `no_newcomer_is_refused_by_an_origin_that_was_wrong_from_the_start` in `lab/sim/tests/wrong_origins.rs`, `a_dissenters_stamp_waits_until_the_others_have_voted_again` in
`crates/protocol/tests/rules/origin_clocks.rs`, and in `whose_clock.rs` the tests from `a_seal_that_waited_out_an_origins_freeze_does_not_blur_the_time_that_it_left` on.

**Cost.** A wrong newcomer is refused a round trip later, or `T/4` later if too few others bear the origin out, or `T/2` if its neighbours have gone silent. After a slow or doubted stamp it is up to `3T/8` more.
We first waited `T/2` for other callers, and that broke 5e for a peer whose first dial had been lost.

**What is left** is [an origin with only one neighbour](one-wrong-origin-refuses-right-clocks.md), for as long as no second has come. The checker therefore keeps `excused_misled`.
History 8100011, long after this fix, again had a newcomer refused for 0.7 s by an origin that had just thawed, this time behind a cut. We count it under that open issue, but have not proved that it belongs there and not here.

**Independent check.** A real origin was frozen six times, for 1.5 to 5 s, with newcomers calling during and just after each freeze. No right clock was refused, and six newcomers that were 3 s off were each refused about 0.1 s after their first link.
A second developer undid the wait of a dissenter's seals, the newcomer's second question, and the forwarder's keeping back of a stamp, each alone, and a test of the rules failed each time.
