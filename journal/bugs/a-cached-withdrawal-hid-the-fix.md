# A cached withdrawal hid the fix that the origins served

Found as new. Severity S1. Mended.

**Found by.** The independent test of a studio's history.

**How it showed.** A cache had the channel from between `withdraw` and the next `push`. `update` exited with 11, and `status` named the withdrawn release as the latest.

**Cause.** A question about a withdrawn release ends before anybody is called, and a withdrawal did not count as an error that a stale ledger may cause.

**Fix.** Both ask every source before they end in a withdrawal ([one rule](../one-rule-for-a-channel.md)).

**Test.** `a_cached_withdrawal_hides_no_fix`.

**Cost.** With origins that are silent, exit 11 comes up to 5 s later.
