# A wrong clock passes beside a right origin, if it fits another that doubts itself

Found as B45. Severity S3. Partly mended.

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

**Still open.** With no synchronised origin in reach, a player with a wrong clock is not refused if its time fits that of an origin which doubts its own clock, and its seeders agree or it has none. No bad block passes because of this.
The expected failure is `a_wrong_clock_is_refused_though_its_seeders_and_an_origin_in_doubt_share_its_time`.
