# A wrong origin refused a whole swarm that reached it through one peer

Found as new. Severity S2. Mended.

**Found by.** A developer, in fresh stress launches with wrong origins (seeds 32002261, 33001708 and 33001803).

**How it showed.** The only origin was 9 to 13 s off before the one peer that could call it came. That peer had a right clock, and so had its other neighbours. It was refused, and never saved.

**Cause.** It takes two neighbours to make an origin doubt its clock, and the origin heard only one. The clocks behind that one were evidence, but nobody brought it to the origin.

**Fix.** A refused peer tells an origin that differs from it, with `Seconded`, that most of its other neighbours share its time. If no neighbour agrees with the origin, that one vote is then enough, as two would have been.

**Test.** `players_behind_one_seeder_finish_though_their_origin_was_wrong_from_the_start` in `lab/sim/tests/wrong_origins.rs`. The two ends are in `crates/protocol/tests/rules`:
`a_refused_peer_tells_the_origin_if_most_of_its_neighbours_agree_with_it` and `one_neighbour_can_dispute_a_clock_that_nobody_backs_if_those_behind_it_agree`. Those two fail without the fix, and the three seeds now keep every promise.

**Cost.** Protocol: one new message of one byte, which only a refused peer sends. The peer is still refused until its next stamp. A wrong crowd behind a right origin's only neighbour, or a liar in that place,
[is served](a-wrong-clock-alone-with-a-doubted-origin.md), and the checker, which was not changed, reports that. [One peer with nobody behind it](one-wrong-origin-refuses-right-clocks.md) is still refused.
