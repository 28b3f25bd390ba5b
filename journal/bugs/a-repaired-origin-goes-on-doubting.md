# An origin whose clock was put right doubts it, if its only neighbour is still wrong

Found as B51. Severity S3. Mended.

**Found by.** A developer, in fresh stress launches with wrong origins (seeds 32006744 and 33001387).

**Promises.** O10.

**How it showed.** Two origins had each lost 1.3 s, and one was put right. Its only neighbour was the other. It reported a doubt for 1.5 s, until a player came, and the checker reported 5f. Nobody was refused.

**Cause.** After a step an origin states both times, and reports a doubt while as many neighbours agree with the old time as with the new. Two histories look the same to it:

1. It and its neighbour were wrong alike, and the step put it right. 5f asks for no doubt.
2. Both were right, and the step put it wrong. Without the doubt its operator is not warned, and without both times a right clock is refused.

**Fix.** With no other source of time, none can keep both, and the second matters more.

**Seen since.** In seed 5101553 an origin thawed behind a cut, and read the votes that had waited for it. Those of its three seeders, whose clocks were right, were as old as the freeze and so agreed with
the time that it had lost. Its clock was put right 0.03 s later, and it began to doubt. No message reached it after that, and a doubt stands while the silent voters all dissent.
It ended when their links were closed, after 1.28 s, where 1.24 s are allowed. The argument above does not cover those 0.04 s, and no fix was tried for them.

For a while the doubt ended as soon as the system called the clock [synchronised](../whose-word-on-the-time.md). But a time service can make a wrong step too, which then [stopped every download](a-frozen-origin-outranks-a-synchronised-one.md).

**Test.** The expected failures below, in `crates/protocol/tests/rules/origin_clocks.rs` and `lab/sim/tests/wrong_origins.rs`.

**Cost.** None.

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. A doubt ends at the next query. `a_repaired_origin_that_is_cut_off_stops_doubting_within_an_interval` in `lab/sim/tests/wrong_origins.rs` now passes.
