# After a failed sync, the next `update` said "saved" of data that never reached the disk

Found as F2. Severity S1. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** On ext4 over a device that was full for a while, the first run exited with 8 and the second with 0. A power cut then showed a wrong pak, and
the old one was gone.

**Cause.** Linux reports a failed write-back once and marks the pages clean. The next run hashed the cache, and its sync had nothing to write.

**Fix.** Every survey drops a file's cached pages before it hashes it, staged or installed. A piece that then cannot be read counts as damaged, and is made
again. This is `update`'s half of the bug.

**Test.** `what_an_earlier_run_staged_is_dropped_from_the_cache_before_it_is_hashed` in `crates/cli/tests/commands/update_faults.rs`.

**Cost.** Every check reads from the disk, even if the game is cached.

**Independent check.** The fix was read, and the case that first showed the bug was run again on real processes, on Linux. Neither found a fault.
