# A second run deleted a whole download, and fetched the same change from another payload

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes to files.

**How it showed.** An update had all of its delta, and ended with 6 since the game was running. The next run deleted that and fetched a megabyte of the whole build. With
no network it waited for ever.

**Cause.** The small files were staged by then, so the whole build looked cheaper. Each payload was priced by all its generations, also those on the disk.

**Fix.** The generations of an earlier download count as free.

**Test.** `a_whole_download_is_not_given_up_for_a_payload_that_has_become_cheaper` in `crates/update/src/install/tests/leftovers.rs`.

**Cost.** A download that had hardly begun is kept to as well. That fetches no more than the earlier run would have.

**Independent check.** The first case now fetches nothing, offline and online. But the cost can be a whole game: an independent tester stopped a new install before its
first byte and copied the old version in, and the next run fetched 43 MB where it had fetched 1.1 before the fix.
