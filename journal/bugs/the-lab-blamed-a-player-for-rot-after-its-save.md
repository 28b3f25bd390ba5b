# The lab blamed a player for rot that it had put into the finished output

Found as new. Severity S3. Mended.

**Found by.** A developer, when `bad_disks::on_real_processes` failed in a full run of the tests. An independent reader then found that the first fix had loosened the checker.

**How it showed.** The checker reported 1d, 1b and 5a. The timeline has the harness flipping bytes in the output, which already had its name, 0.64 ms
before the player's `saved` line.

**Cause.** The test was wrong. That rot came after the last hash, and the harness puts such a file's modification time back, as real rot leaves it. No player could have known.
The first fix excused 50 ms of such rot, at a first save only, and did not count the excuse.

**Fix.** The excuse is gone, and the checker is as it was before it. The harness now knows the order, and no scenario changed:

- Rot that is due in an output waits until the running player has reported that output, has taken it back, or has ended.
- Rot in a download moves the file's time, even if the renaming overtakes it. The player then either sees that at its last look, or has already dated its `saved` line. The time is put back after the report.
- The harness does not open an output for hashing while it is rotting it.

**Test.** `rot_waits_until_a_running_player_has_reported_its_output` in `lab/cli/tests/harness.rs`, the tests of `lab/testbed/src/disk/rot.rs`, and
`rot_that_comes_before_the_report_is_never_excused` in `lab/checker/tests/promises/output.rs`. With the sync after the renaming slowed to 0.8 s and a rot aimed into it, the old harness failed 5 launches of 6, and the new one none of 6.

**Cost.** Such a rot is late by the rest of the save. One race is left: if the harness's thread stalls for a whole save between reading the file's time and its very next call, it puts back too old a time,
and a player that is then restarted takes the rot for an edit. That was seen only with a stall of 1.6 s put in at that place.

**Independent check.** A second reader agreed from the run that it was the harness. The second fix has had no second reader yet.
