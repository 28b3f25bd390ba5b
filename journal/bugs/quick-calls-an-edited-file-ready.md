# A quick update called an edited file ready

Found as new. Severity S1. Mended.

**Found by.** An independent test of installs.

**How it showed.** A player edited a `--keep` file, and the studio rolled back to a release without the mark. `--quick` left the edit, and `verify` then failed.

**Cause.** The record's time for a kept file was taken as proof of the release's hashes.

**Fix.** Nothing is presumed of a path that was kept.

**Test.** `a_quick_update_reads_a_file_that_was_kept_until_now`.

**Cost.** `--quick` reads the kept files.
