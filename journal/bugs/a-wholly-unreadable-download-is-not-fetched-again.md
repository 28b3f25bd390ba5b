# A download of which nothing can be read is not fetched again

Found as new. Severity S3. Mended.

**Found by.** An independent check of every promise.

**How it showed.** The storage under a file system was full, so a write-back failed and `get` ended with 8. With room again, the next `get` ended with
1, since the kernel failed its reads of `OUTPUT.partial`. It never said `saved`.

**Cause.** A sector counts as bad only while others can be read. A file of which none can be read looks like [a volume that has dropped
out](an-outage-passed-for-rot.md), whose bytes must not be overwritten.

**Fix.** A download that is provably ours is emptied and begun again, if nothing of it can be read for 10 s at the start. A volume that has dropped out refuses that too.
One that may hold a saved patch is left alone, as before.

**Test.** `a_download_of_which_nothing_can_be_read_until_it_is_written_again_is_fetched_again` in `crates/cli/tests/commands/get_faults.rs`.

**Cost.** A volume that took writes but gave no reads for those 10 s lost the download's progress. [That is mended.](an-outage-of-reads-empties-a-download.md)
