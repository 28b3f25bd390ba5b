# `rollback` forgets the older release after 32 rollouts

Found as new. Severity S3. Mended.

**Found by.** The independent test of the limits, on real processes.

**How it showed.** After 34 nightly rollouts, the live release could not be rolled back.

**Cause.** Rollouts shared one list of 32 with the releases that had been live for everyone.

**Fix.** The two kinds are counted apart.

**Test.** `a_rollback_finds_the_older_release_after_many_rollouts_and_leaves_the_last_one_running`.

**Cost.** Up to 2 kB more for each channel in the ledger.
