# A slow push undoes a hotfix from a runner whose clock is behind

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store, on real processes.

**How it showed.** With two minutes of skew, the earlier of two pushes replaced the later one.

**Cause.** Pushes were ordered by their numbers, which are the runners' times.

**Fix.** They are ordered by their first changes' places in the ledger. See [a channel's history](../a-channels-history.md).

**Test.** `a_slow_push_yields_to_a_hotfix_from_a_clock_that_is_behind`.

**Cost.** A byte or two for each release in the ledger.
