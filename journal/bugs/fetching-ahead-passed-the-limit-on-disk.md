# What an update fetched ahead did not count against `--max-disk`

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** With a file of the game missing, `--max-disk 36MB` took 42.4 MB.

**Cause.** The plan took the download that the same run had begun for one that was there before.

**Fix.** That download is taken off what the run may use.

**Test.** `what_is_fetched_ahead_counts_against_the_limit_on_disk` in `crates/update/src/install/tests/before_a_rewrite.rs`. It was run without the fix, and failed.

**Cost.** None.

**Independent check.** None yet.
An independent tester reran the first case, and the update took 34.0 MB under a limit of 36.
