# A deadline covered only the download

Found as new. Severity S2. Mended.

**Found by.** An independent tester of `get` and `update`.

**How it showed.** On a slow disk, `update --deadline 30s` saved after 43 s, while it held a quick mirror back.

**Cause.** Each peer counted the deadline from its own start: after the manifest's fetch, after the first check, and anew for each plan. And it left
no time for what an update does after the download, above all its second check of the whole game.

**Fix.** A goal carries the moment at which it was set, which is the start of the command or of the job. With each plan, an update takes off the deadline
a quarter more than its last check took, and the time in which a disk of 100 MB/s writes and reads the new bytes. That is an estimate: a second check that is
much slower than the first still ends late.

**Test.** `a_deadline_counts_the_time_that_the_manifest_took` and `an_update_leaves_as_long_for_its_second_check_as_the_first_took` in `crates/cli/tests/commands/deadlines.rs`.
The second at first failed 2 of 7 runs on a busy machine, since its 106 kB could come before the player first weighed the mirror. Its download now takes 2 s.

**Cost.** An update with a deadline takes more from its mirrors, and on a quick disk ends early. `Controls::new` takes the goal.

**Independent check.** The first case now ends after 27 s of 30. But the estimate counts bytes and not files: an independent tester's install of 3,000 files, with syncs
of 10 ms, ended after 88 s of 60 (2 of 2), though it takes 37 s from the mirror alone.
The second test is as strict with its slower download: on real processes, a like download with 11 s left did not ask its mirror (4 of 4), and with 1 s left it did (2 of 2).
