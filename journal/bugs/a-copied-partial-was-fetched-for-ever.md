# A folder's download that was replaced by a copy was fetched over and over

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the clients.

**How it showed.** During a pause, `OUTPUT.partial` was renamed and a copy put in its place. The player then took 45 MiB for a patch of 6, and did not end.

**Cause.** It wrote through the folder that it held open, and read by the path. So every generation looked damaged, and only a successful hash led to the check of the
path.

**Fix.** The path is checked each second. A first fix checked it on damage, but with many small files the blocks are dropped unreported.
The run ends and says that the download was moved or replaced, as it does for one file, and the same command finishes it.

**Test.** `a_folders_download_that_is_replaced_by_a_copy_ends_and_the_next_run_finishes_it` in `crates/cli/tests/commands/get_faults.rs`.

**Cost.** None.

**Independent check.** An independent tester reran the first case, which now exits with 1 and says why. With only an inner folder or one file replaced by a copy, the
download ended with the right bytes (one run each).
