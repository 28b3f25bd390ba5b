# A download of which nothing can be read is not fetched again

Found as new. Severity S3. Open.

**Found by.** An independent check of every promise.

**How it showed.** The storage under a file system was full, so a write-back failed and `get` ended with 8. With room again, the next `get` ended with
1, since the kernel failed its reads of `OUTPUT.partial`. It never said `saved`.

**Cause.** A sector counts as bad only while others can be read. A file of which none can be read looks like [a volume that has dropped
out](an-outage-passed-for-rot.md), whose bytes must not be overwritten.

**Fix.** None was tried. A download that is provably ours could be begun again.

**Test.** The expected failure, which fails every read until the file is written to.

**Cost.** None.

**Still open.** If no part of an unfinished download can be read, as after a failed write-back, `get` ends with 1 each time. Delete `OUTPUT.partial`,
unless it is a repair's. The expected failure is `a_download_of_which_nothing_can_be_read_until_it_is_written_again_is_fetched_again`.
