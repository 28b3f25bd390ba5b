# A power cut could bring back the journal of a rewrite that had ended

Found as new. Severity S3. Mended.

**Found by.** A developer, with the model test.

**How it showed.** In 1 of 5,000 fresh seeds of the model test. One run was killed just after it deleted the journal, the next finished the update, and a power
cut during a third brought the journal back. No byte was lost.

**Cause.** Only a run that found a journal synced its folder, so the deletion was never synced.

**Fix.** A run that finds the folder without a journal syncs it first.

**Test.** `a_journal_that_a_killed_run_deleted_does_not_come_back_after_a_later_power_cut` in `crates/update/src/install/tests/model/mod.rs`.

**Cost.** None.
