# A wrong clock passes beside a right origin, if it fits another that doubts itself

Found as B45. Severity S3. Mended.

**Found by.** A developer, in fresh stress launches with wrong origins (seeds 33001755 and 33001808).

**Promises.** 5e.

**How it showed.** In the first, an origin was stepped to the time of some players that were 1 s behind, and doubted itself. They had no seeder, and were served though they could hear a right origin. In the second the seeders were wrong themselves,
and fitted the span of an origin that had been frozen.

**Cause.** [An origin in doubt is believed over one that is sure](liars-back-a-wrong-origin.md) if the peer's seeders agree, or it has none. Two histories look the same to the peer:

1. It, its seeders and the doubting origin are wrong alike, and the sure one is right. 5e asks that it be refused.
2. They are right, and liars or wrong clocks have made the right origin doubt itself and borne out the wrong one. 5f asks that it be served. That was seed 3003762.

**Fix.** With no other source of time, none can keep both. It is served, since no check of a block rests on a clock.

Since then, [a synchronised clock now outranks all others](../whose-word-on-the-time.md). No doubted stamp and no seeder counts against such an origin. Without one, the two histories above remain.
That is tested by `a_synchronised_origin_decides_whatever_seeders_and_another_origin_say` in `crates/protocol/tests/rules/synchronised_clocks.rs`.

**Test.** The expected failure below, in `crates/protocol/tests/rules/whose_clock.rs`.

**Cost.** [A synchronised origin that is wrong is believed](a-time-service-does-not-notice-a-freeze.md).

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. No stamp states two times any more. `the_origin_that_tells_the_time_decides_whatever_seeders_players_and_an_abstainer_say` in `crates/protocol/tests/rules/whose_clock.rs` shows it.
