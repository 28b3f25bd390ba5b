# An origin that is paused twice refuses lone right players, though it has been outvoted

Found as new. Severity S2. Mended.

**Found by.** An independent test of [the rules on former neighbours](a-wrong-clock-alone-with-a-doubted-origin.md), on real processes. Those rules caused it.

**Promises.** 5f.

**How it showed.** An unsynchronised origin was paused for 9 s, and both its clocks lost that time. Two right players made it doubt its clock, and left. It was paused again. A third came alone, and stayed refused.
So it did when, in place of the second pause, two players that were an hour ahead came and left.

**Cause.** Doubters that have left speak only for the time that the last of them told, carried forward on the origin's monotonic clock. After a second pause the true time is ahead of that.

**Fix.** None has landed. We tried to let them speak for any voter that is ahead of their time too, in `is_doubt_echoed`. The test below then holds, but launch 90001147 of
`one_wrong_neighbour_raises_no_doubt_against_those_who_have_gone` breaks 5f again: a right origin doubts its clock for 5.0 s without being outvoted, where 2.5 s are allowed. We have not shown that no rule can keep both.

**Test.** The expected failure below, in `crates/protocol/tests/rules/origin_clocks.rs`. It shows the second pause.

**Cost.** None.

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. `the_first_stamp_after_any_change_of_an_origins_clock_is_true` in `crates/protocol/tests/rules/origin_clocks.rs` has two freezes in a row. An origin that names no time server is believed, which is [a stated limit](../../docs/spec/checking.md#clocks): by default its right players correct themselves and finish.
