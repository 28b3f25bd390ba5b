# Moving an origin fails on the second channel

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** Two channels shared a release. `amend --move-origin` succeeded for the first. For the second it wrote a statement, and then exited with 7 and said that nothing was written.

**Cause.** The shared release had the move already, so the old machine's answer no longer counted.

**Fix.** If the list has the move, and each origin that is silent is one that is moved and answers at its old address, the existing statement is spread again.

**Test.** `an_origin_is_moved_on_two_channels_that_share_a_release`, which failed before.
