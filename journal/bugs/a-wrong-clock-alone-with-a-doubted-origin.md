# A wrong clock passes if it is left alone with an origin that was outvoted

Found as B46. Severity S3. Mended.

**Found by.** A developer, in fresh stress launches with every attack.

**Promises.** 5e.

**How it showed.** In seed 33000100, three clocks that were 17 s ahead made a right origin doubt itself, and left. Its one remaining neighbour had been stepped back by 8 s, and was served. The checker reports 5e, and 5f for a doubt that outlasts its votes.

**Cause.** An origin that has been outvoted [takes one neighbour's word against its own](a-frozen-origin-with-one-neighbour.md), until somebody bears it out. Two histories look the same to everyone:

1. The origin is right, and all who have called it since its doubt began are wrong. 5e asks that the last be refused.
2. Every wall clock is shifted, so that the last caller is right and the origin wrong. 5f asks that it be served, and 5a that the swarm behind it finish.

**Fix.** With no other source of time, none can keep both. It is served: no check of a block rests on a clock, and refusing it stranded right players on real processes. One right neighbour of the origin ends it. The checker was not changed, and reports these launches.

**Seen since.** The scenario of seed 236 breaks 5f in 2 of 12 other random streams at `4c31069c`. In the one that we traced, a cut leaves a right origin with two liars for neighbours. They outvote it, it drops one, and
its doubt lasts for as long as the other stays. [Seven fresh launches](some-late-launches-are-untraced.md) also ended with a doubt beside one wrong neighbour, for up to 11.5 s. In 44015209 that neighbour's `Seconded` began it.

Since then, [a synchronised clock now outranks all others](../whose-word-on-the-time.md). Such an origin takes no votes, and remembers no doubt. That is tested by `no_crowd_moves_a_synchronised_origins_time` and `one_player_refutes_any_number_that_feign_a_freeze` in `crates/protocol/tests/rules/synchronised_clocks.rs`.

Any other origin forgot the neighbours that had borne it out, and remembered its doubters but not the time that they told. It now remembers both:

- Doubters that have left speak only for the time that they told.
- If most of the players that have left told the origin's time, and two at least, they refute a lone neighbour. One that is ahead may be showing a freeze, so against it only those count that spoke well after it.

Their word [fades with time](a-drifting-origin-refused-lone-right-players.md). That mends eight of the nine launches of this kind that [we traced](../ten-thousand-launches.md#what-still-fails-by-cause). In 90006954 the origin never had two such players, so the two histories above remain.

**Test.** `doubters_that_have_gone_lend_their_votes_only_to_the_time_that_they_told`, `players_that_have_gone_still_refute_a_lone_clock_that_is_behind` and `they_refute_one_that_is_ahead_if_they_spoke_well_after_it`.
`one_wrong_neighbour_raises_no_doubt_against_those_who_have_gone` has five launches that failed before. The expected failures below are in `crates/protocol/tests/rules/origin_clocks.rs` and `lab/sim/tests/wrong_origins.rs`.

**Cost.** [A synchronised origin that is wrong is believed](a-time-service-does-not-notice-a-freeze.md). [A lone right clock](a-lone-right-clock-beside-a-wrong-crowd.md) that a wrong origin would refuse beside a wrong crowd is now refused after that crowd has left, too.

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. `no_crowd_moves_an_origins_time_or_its_doubt` in `crates/protocol/tests/rules/origin_clocks.rs` and `liars_raise_no_doubt_at_a_right_origin` in `lab/sim/tests/wrong_origins.rs` show it.
