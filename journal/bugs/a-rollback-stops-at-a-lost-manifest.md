# A rollback that exits with 5 for a lost manifest does not stand

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store, on real processes.

**How it showed.** The store had lost the older release's manifest. `rollback` exited with 5, withdrew nothing, and players installed the bad release.

**Cause.** The command read both releases' manifests first, though it needs them only for their origins' addresses.

**Fix.** It goes on without either, and calls the roster's origins.

**Test.** `a_rollback_stands_though_the_store_has_lost_a_manifest`.

**Cost.** None.
