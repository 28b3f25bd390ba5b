# Players of an ended channel were told of a fork

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to `push`, `promote` and `rollback`, on real processes.

**How it showed.** `update` said that the channel was changed in two places at once, and to try again.

**Cause.** One error stood for every channel that names no release.

**Fix.** An ended channel has its own message, with the same exit code.

**Test.** `players_are_told_that_their_channel_has_ended`.

**Cost.** None.
