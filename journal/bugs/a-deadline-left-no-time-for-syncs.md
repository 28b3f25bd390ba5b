# A deadline left no time to sync many files

Found as new. Severity S2. Mended.

**Found by.** An independent tester of the mirrors.

**How it showed.** An install of 3,000 small files, on a disk whose sync takes 10 ms, took 88 s under `--deadline 60s`.

**Cause.** [The time left after the download](a-deadline-covered-only-the-download.md) counted bytes only.

**Fix.** It counts 15 ms for each new file too. If there are 200 or more, it times five syncs of a small file first, and counts 1 ms and one and a half times the middle one instead.

**Test.** `there_is_time_to_sync_each_small_file_on_a_hard_disk` and `many_small_files_leave_the_swarm_its_time_on_a_quick_disk` in `crates/update/src/install/deadline.rs`. The second was an expected failure until the syncs were timed.

**Cost.** Five syncs. A disk that is much slower at the commit than at the plan can still make an update late.

**Independent check.** An independent tester reran the first case, which ended after 46 s of 60 (2 of 2). But 5,000 small files that the swarm would have brought in
12 s of 60 now came wholly from the mirror, where none had before (3 of 3).
The syncs have been timed since. Folders [were counted later](a-deadline-left-no-time-to-sync-folders.md).
An independent tester updated 1,500 small files with syncs of 10 ms: in 15 folders it took 65 s of 75. But with a folder for each file it took 93 and
96 s, since the folders' syncs are not counted.
What that tester found was mended afterwards.
