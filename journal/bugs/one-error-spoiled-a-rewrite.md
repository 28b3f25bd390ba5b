# One failed `open` spoiled a rewrite in place, which then needed the network

Found as F15. Severity S2. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** With one EMFILE and a withdrawn release, every later run exited with 11, and the pak was absent.

**Cause.** A file that could not be opened read as zeros. The step was skipped, and the journal dropped.

**Fix.** Only a file that is gone, or a bad sector, reads as zeros. Any other error ends the run and keeps the journal.

**Test.** `a_rewrite_that_fails_to_open_its_download_is_still_finished_without_the_network` in `crates/cli/tests/commands/update_faults.rs`.

**Cost.** None.

**Independent check.** The fix was read, and the case that first showed the bug was run again on real processes, on Linux. Neither found a fault.
