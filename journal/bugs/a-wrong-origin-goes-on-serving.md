# An origin whose clock is wrong is not refused

Found as B50. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**Promises.** 5e.

**How it showed.** The brief says that peers whose clocks are too far off are refused. On real processes an origin with such a clock reported a doubt,
and went on serving blocks.

**Cause.** An origin has only its neighbours' word for the time, and these two histories give it the same inputs in the same order.

1. It starts 10 s behind, among six right players. 5e asks that it be refused.
2. It starts right, among six attackers who behave as those players do but add 10 s to their clocks. 5f asks that it be served, whatever attackers say.

More evidence does not part them. Seeders and other origins that agree with the six may lie, or share a wrong source of time. A step that the origin sees in its
own clock is a fault in one history and the repair of a wrong clock in the other, and it would then stop for having been put right.

**Fix.** With no other source of time, none can keep both. It serves, because finishing comes first: if it stopped, a few attackers could switch off every origin, and a lone origin with a wrong
clock would strand every player. The rest of 5e is kept. While it doubts it raises an alert, its stamps state both times and set no clock, and no
check of a block rests on its own.

Since then, [a synchronised clock now outranks all others](../whose-word-on-the-time.md). Nobody who hears such an origin heeds the wrong one's time. But the wrong one still serves: that no time service keeps its clock fits both histories.
That is tested by `a_synchronised_origin_decides_whatever_seeders_and_another_origin_say` in `crates/protocol/tests/rules/synchronised_clocks.rs`.

**Test.** The expected failure below, in `crates/protocol/tests/rules/origin_clocks.rs`. It is both histories at once.

**Cost.** [A synchronised origin that is wrong is believed](a-time-service-does-not-notice-a-freeze.md).

**The rest.** The account above is of the votes, which are gone with their tests. [Origins now quote time servers](../clocks-by-true-time.md), and neighbours' clocks decide nothing. Such an origin still serves, and reports its clock, but its stamps no longer rest on that clock, and the checker holds it to every promise. `an_idle_origin_reports_a_wrong_clock_and_its_repair_within_an_interval_and_goes_on_serving` in `crates/protocol/tests/rules/origin_clocks.rs` shows it. An origin that names no time server is believed, which is [a stated limit](../../docs/spec/checking.md#clocks): by default its right players correct themselves and finish.
