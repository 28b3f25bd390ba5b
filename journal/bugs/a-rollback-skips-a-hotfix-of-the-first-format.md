# A rollback skips the hotfix in a history that 8d381e4a wrote

Found as new. Severity S1. Open.

**Found by.** An independent test of the fixes to `push`, `promote` and `rollback`, on real processes.

**Promises.** None.

**Family.** Mistakes in a release.

**How it showed.** 8d381e4a pushed a beta, then a hotfix, and promoted the beta. After the upgrade, `rollback` took players past the hotfix, with exit 0.

**Cause.** The ledger's first format does not say how a release left a channel. A step back to an older release looks the same as this, so the reader takes every release with a higher number than the live one
for abandoned, and the next change signs that guess. The other guess would return players to a release that the studio has stepped back from. A fix must keep the doubt in the ledger, and have `rollback` ask. None has been tried.

**Still open.** If 8d381e4a promoted a beta over a hotfix that was pushed after it, `rollback` passes over that hotfix. Promote the hotfix, and then withdraw the beta. The expected failure is `a_ledger_of_the_first_format_leads_no_rollback_past_a_hotfix`.
