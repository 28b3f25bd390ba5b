# A rollback after a withdrawal does nothing, and succeeds

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store, on real processes.

**How it showed.** After `withdraw 1.2` and `promote 1.1`, the first `rollback` exited with 0, and 1.1 stayed live.

**Cause.** The two commands left the same numbers as a rollback does.

**Fix.** Only a rollback is recorded as one. See [a channel's history](../a-channels-history.md).

**Test.** `a_rollback_after_a_withdrawal_and_a_promotion_is_a_new_one`.

**Cost.** After a promotion that changes nothing, `rollback` needs `--release`.
