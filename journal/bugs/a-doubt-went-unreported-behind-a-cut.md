# An origin said that its wrong clock was right again when its doubters were cut off

Found as new. Severity S3. Mended.

**Found by.** A developer, in fresh stress launches with wrong origins (seed 33001187).

**How it showed.** An origin that doubted its clock was cut off, and its clock was stepped further. It reported `admitted`, 15 s behind, and the checker reported 5e.

**Cause.** A step starts a recount, and the votes of those who do not answer cease to count. With no votes there was no doubt.

**Fix.** The doubt is reported for as long as those neighbours are linked, unless the last word of one of them agrees with the origin.

**Test.** `a_doubt_is_still_reported_when_the_doubters_are_cut_off_during_a_recount` in `crates/protocol/tests/rules/origin_clocks.rs`, which fails without the fix. The seed now keeps every promise.

**Cost.** None. Once their links have ended it reports no doubt, but [refuses nobody](a-frozen-origin-with-one-neighbour.md).
