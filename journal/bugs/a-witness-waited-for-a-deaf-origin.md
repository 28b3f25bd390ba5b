# A witness waited two intervals for an origin that could not answer

Found as new. Severity S2. Partly mended.

**Found by.** An independent tester of the fixes.

**How it showed.** With the witness's path to the origin cut one way, expulsion took 2.1 to 2.2 intervals in 3 runs of 8. With the origin's reads hung
it took 3.4 to 5.3, where it had taken 1.9 to 3.1.

**Cause.** [A fix for returning attackers](returning-attackers-crowd-out-blocks.md) held back audits for `2T` while an origin was heard from. Hearing
it does not show that it hears us.

**Fix.** The wait is `3T/4`.

**Test.** `an_origin_that_seems_busy_with_an_inquiry_is_waited_for_but_not_for_an_interval` in `crates/protocol/tests/rules/slow_lines.rs`. It came
with the first fix and asked for `2T`; it now asks for 0.7 to 0.9 intervals.

**Cost.** In six runs of the one-way cut the tester's script now shows 1.0 to 1.8 intervals. A busy origin gets audits sooner than under the first fix, whose figures were measured with `2T`. Its tests still pass.

**Independent check.** An independent tester found the one-way cut in time in 4 runs of 4. With the origin's reads hung, expulsion still took 2.4 to 4.1 intervals in 5 of 5; the wait alone does not explain that.

**Still open.** If an origin's reads hang while it goes on disclosing keys, a witness on a slow line can take 2 to 4 key intervals to get a polluter expelled, and the origin itself does not
expel it meanwhile. No bad block passes for it. Left to try: an origin whose reads hang should cease to claim the patch. The expected failure is
`an_origin_that_speaks_and_never_judges_is_waited_for_no_longer_than_a_silent_one`.
