# The lab blamed a player for rot that it had put into the finished output

Found as new. Severity S3. Mended.

**Found by.** A developer, when `bad_disks::on_real_processes` failed in a full run of the tests.

**How it showed.** The checker reported 1d, 1b and 5a. The timeline has the harness flipping bytes in the output, which already had its name, 0.64 ms
before the player's `saved` line.

**Cause.** The test was wrong. That rot came after the last hash, and the harness puts such a file's modification time back, as real rot leaves it.
The checker excused it only after the line.

**Fix.** It also does so for 50 ms before the line, if that process has just made the peer's first output, which must then be left alone. Updates, rot
in a download, and rot in an output that an earlier run left are judged as before. The scenario is unchanged.

**Test.** `rot_between_the_renaming_and_the_report_is_no_breach_but_rot_in_the_download_is` in `lab/checker/tests/promises/output.rs`.

**Cost.** None. The same race at a second save, after a repair, would still fail a run.

**Independent check.** A second reader agreed from the run that it was the harness. The first version had no bound on the gap, covered updates, and let such an output be
removed or overwritten; each was tightened as that reader asked.
