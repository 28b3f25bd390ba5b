# A channel's ticket that had been kept was not tried for the next release

Found as new. Severity S3. Mended.

**Found by.** The independent test of the launchers' libraries.

**How it showed.** A ticket from `set_ticket` held for a week, but after the next hotfix the same command exited with 4.

**Cause.** It was filed under one release's id, and only that file was read.

**Fix.** Every kept ticket is tried, at the start and at a change of release.

**Test.** `a_channels_ticket_that_was_kept_for_one_release_admits_to_the_next`.

**Cost.** None.
