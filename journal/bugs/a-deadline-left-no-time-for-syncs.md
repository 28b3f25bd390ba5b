# A deadline left no time to sync many files

Found as new. Severity S2. Partly mended.

**Found by.** An independent tester of the mirrors.

**How it showed.** An install of 3,000 small files, on a disk whose sync takes 10 ms, took 88 s under `--deadline 60s`.

**Cause.** [The time left after the download](a-deadline-covered-only-the-download.md) counted bytes only.

**Fix.** It counts 15 ms for each new file too.

**Test.** `there_is_time_to_sync_each_small_file_on_a_hard_disk` in `crates/update/src/install/deadline.rs`.

**Cost.** On a quick disk such an update ends early, and takes more from its mirrors than it needed: in that case it ended after 14 s with 21 MB of 24 from the mirror, where 11 would have done. The deadline comes first.

**Independent check.** An independent tester reran the first case, which ended after 46 s of 60 (2 of 2). But 5,000 small files that the swarm would have brought in
12 s of 60 now came wholly from the mirror, where none had before (3 of 3).

**Still open.** Under `--deadline` every new file is taken to need 15 ms for its sync, so on a quick disk an update of thousands of small files may take all from a mirror
though the swarm would have been in time. Left to try: time the syncs that the run has made before its plan, and use that in place of the 15 ms. The expected failure is
`many_small_files_leave_the_swarm_its_time_on_a_quick_disk`.
