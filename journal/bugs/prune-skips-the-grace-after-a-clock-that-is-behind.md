# `prune` skips the grace after a push from a clock that is behind

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store, on real processes.

**How it showed.** After a push from a clock eight days behind, `prune` at once deleted the release that had just left the channel.

**Cause.** The departure was dated by that clock.

**Fix.** It is dated no earlier than the ledger, and so is the beginning of a push.

**Test.** `a_clock_that_is_behind_takes_nothing_off_the_grace`.

**Cost.** The grace can still be short by the lesser of the clock's error and the time since the ledger's last change. The two earlier releases that a channel serves by default are kept regardless.
