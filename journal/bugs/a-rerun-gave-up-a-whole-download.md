# A second run deleted a whole download, and fetched the same change from another payload

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the fixes to files.

**How it showed.** An update had all of its delta, and ended with 6 since the game was running. The next run deleted that and fetched a megabyte of the whole build. With
no network it waited for ever.

**Cause.** The small files were staged by then, so the whole build looked cheaper. Each payload was priced by all its generations, also those on the disk.

**Fix.** The generations that an earlier download holds count as free. An unfinished one is hashed to tell which those are.

**Test.** `a_whole_download_is_not_given_up_for_a_payload_that_has_become_cheaper` in `crates/update/src/install/tests/leftovers.rs`.

**Cost.** A resumed update reads its unfinished download once more.

**Independent check.** The first case now fetches nothing, offline and online. But the first fix counted generations that had not come: an independent tester stopped a new
install before its first byte and copied the old version in, and the next run fetched 43 MB for 1.1. That is mended, and shown by
`a_download_of_which_nothing_has_come_is_given_up_for_a_delta`.
Another tester reran that case, and it fetched 1.1 MB.
