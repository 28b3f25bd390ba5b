# A withdrawal's second copy is ignored on a disk

Found as new. Severity S1. Mended.

**Found by.** An independent test of earlier leads, on real processes.

**How it showed.** A backup was copied over the web folder, which left `withdrawn-ID.statement` beside an old current statement. `renew`, `promote`, `unlock` and an update by the path all ended with 0.

**Cause.** The disk and the web had a reader each, and only the web's knew of that file.

**Fix.** One function reads a place's files, and is given the way to fetch one. A damaged second copy is named in the error.

**Test.** `a_withdrawals_second_copy_counts_on_a_disk_and_on_the_web_whatever_the_first_file_is`, `a_second_copy_that_is_damaged_is_named`.

**Cost.** One more look at the disk.
