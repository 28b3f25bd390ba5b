# A wrong clock is not refused while an origin's only true time server has nothing to second it

Found as new. Severity S3. No fix is possible.

**Family.** Wrong clocks.

**Found by.** A review of the checker, which excused any time at which most servers failed.

**Promises.** 5e.

**How it showed.** With two of three time servers down, origins abstained, and wrong clocks were served. Promise 5e lets a refusal wait only while no origin can reach *a* true server.

**Cause.** An origin believed only a majority.

**Fix.** [One answer now does](../../docs/spec/checking.md#clocks) if the origin's own clocks second it. What is left is a pair of histories that no origin can tell apart:

1. Its clock and a player's are 9 s ahead, and the only server that answers is true. 5e asks that the player be refused.
2. Both clocks are right, and the only server that answers is 9 s behind. 5f asks that the player be served.

It abstains in both. The checker does not excuse the first.

**Test.** `an_origin_abstains_unless_most_of_its_servers_agree_or_its_own_clocks_second_one` in `crates/protocol/tests/rules/origin_clocks.rs`, and the expected failure below, in `lab/sim/tests/clocks.rs`.

**Cost.** While only one server answers, each stamp waits for the others, for 300 ms at the default interval.

**Still open.** If most of an origin's time servers are down or false, and the origin was frozen meanwhile or started with a wrong clock, wrong clocks are served until a majority is back or another origin is heard. No bad block passes for it.
The expected failure is `one_true_server_will_do_though_nothing_seconds_it`.
