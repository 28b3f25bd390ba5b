# `prune` deletes a release that is promoted by its manifest meanwhile

Found as new. Severity S1. Mended.

**Found by.** The independent test of the store, on real processes.

**How it showed.** A paused `prune` had dropped a release. `promote MANIFEST` made it live again, and `prune` then deleted its files.

**Cause.** `prune` counts on a pushed release never coming back, and that promotion entered any manifest of the owner's.

**Fix.** It refuses a pushed release that the ledger does not keep.

**Test.** `a_pruned_release_does_not_come_back_by_its_manifest`.

**Cost.** Such a build must be pushed again.
