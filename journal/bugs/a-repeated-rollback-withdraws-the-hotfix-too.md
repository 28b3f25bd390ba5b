# A `rollback` that is run again withdraws the good release too

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store, on real processes.

**How it showed.** A beta was pushed before a hotfix, and rolled out after it. `rollback` exited with 7. Its second run withdrew the hotfix for good.

**Cause.** A rollback was recognised by the withdrawn release having the higher number.

**Fix.** The channel records its last rollback, until it is given another release. See [a channel's history](../a-channels-history.md).

**Test.** `a_rollback_returns_to_a_hotfix_that_was_pushed_after_the_beta_and_only_once`.

**Cost.** 33 bytes in a channel's entry.
