# A Windows and a Linux command on one folder lost a hotfix

Found as new. Severity S1. Mended.

**Found by.** The independent test of Windows and ordinary users.

**How it showed.** A `promote` on Linux was inside its swap. A `push` under Wine walked past the lock and said `live`, and the `promote` then overwrote the ledger.

**Cause.** The swap rested on a lock, and Linux's `flock` and a Windows lock do not see each other.

**Fix.** A folder [swaps by renames alone](../a-swap-with-no-lock.md), and `init` races eight writers on it, as on a bucket.

**Test.** `a_writer_that_is_paused_after_its_comparison_stops_nobody_and_overwrites_nothing`, in `crates/store/src/folder/turn.rs`. The finder's script waited for the lock to be taken, so a copy that waits for the turn was run, with the same verdict rule. No real share was tried.

**Cost.** A swap makes and deletes three folders. After a writer is killed inside its turn, the next waits a second.
