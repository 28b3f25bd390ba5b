# An origin whose clock was put right doubts it, if its only neighbour is still wrong

Found as new. Severity S3. No fix is possible.

**Found by.** A developer, in fresh stress launches with wrong origins (seeds 32006744 and 33001387).

**How it showed.** Two origins had each lost 1.3 s, and one was put right. Its only neighbour was the other. It reported a doubt for 1.5 s, until a player came, and the checker reported 5f. Nobody was refused.

**Cause.** After a step an origin states both times, and reports a doubt while as many neighbours agree with the old time as with the new. Two histories look the same to it:

1. It and its neighbour were wrong alike, and the step put it right. 5f asks for no doubt.
2. Both were right, and the step put it wrong. Without the doubt its operator is not warned, and without both times a right clock is refused.

**Fix.** None can keep both, and the second matters more.

**Test.** The expected failure below, in `crates/protocol/tests/rules/origin_clocks.rs`.

**Cost.** None.

**Still open.** An origin whose clock has been put right reports a doubt until more neighbours agree with the new time than with the old. It refuses no right clock for that.
The expected failure is `a_repaired_origin_does_not_doubt_its_clock_for_one_neighbour_that_is_still_wrong`.
