# An outage of reads emptied a download

Found as B117. Severity S1. Mended.

**Found by.** An independent test of leads.

**How it showed.** A volume took writes and gave no reads for 14 s, just as `get` started. The 16 MiB that it had verified were gone.

**Cause.** A download of which nothing could be read for 10 s was taken for lost, and emptied.

**Fix.** It counts as lost only if a new file beside it can be written, synced and read back, and the download still cannot be read after that. Otherwise `get` ends with 1, and changes nothing.

**Test.** `a_download_outlasts_a_volume_that_takes_writes_and_gives_no_reads` in `crates/cli/tests/commands/get_guards.rs`.

**Cost.** A download that is really lost begins again after 20 s, not 10.
