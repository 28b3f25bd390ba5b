# A rollback skips the hotfix in a history that 8d381e4a wrote

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to `push`, `promote` and `rollback`, on real processes.

**Promises.** None.

**How it showed.** 8d381e4a pushed a beta, then a hotfix, and promoted the beta. After the upgrade, `rollback` took players past the hotfix, with exit 0.

**Cause.** The ledger's first format does not say how a release left a channel. A step back to an older release looks the same as this, so the reader takes every release with a higher number than the live one
for abandoned, and the next change signs that guess. The other guess would return players to a release that the studio has stepped back from.

**Fix.** The history has a fourth exit, unknown, which later ledgers keep. `rollback` refuses to pass over such a release, and says what to run. Another channel that it meets in that state names nothing until its next promotion.

**Test.** `a_ledger_of_the_first_format_leads_no_rollback_past_a_hotfix`.

**Cost.** After a real step back or a stopped rollout under an earlier program, the rollback past it takes two commands.
