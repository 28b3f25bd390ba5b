# A late reader was not told of every file that was set aside

Found as new. Severity S3. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** `set_aside` events beyond 16,384 were dropped. The files were kept.

**Cause.** An update never waits for its owner, and its queue of reports had one limit.

**Fix.** These reports have no limit, since there is at most one for each file.

**Test.** `a_late_reader_is_told_of_every_file_that_was_set_aside` in `crates/update/src/updater/mod.rs`, which fails without the fix.

**Cost.** Two paths in memory for each such file, until the report is read.

**Independent check.** An independent tester reran the first case, and a late reader was told of all 18,000 files.
