# `vouch` exits with 1 at a dead share

Found as new. Severity S3. Open.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** With a dead mount among a release's copies, `vouch` exited with 1, and not with 7 or 11.

**Cause.** Reading the copies fails before the command runs.

**Still open.** `vouch` exits with 1 and no advice while a site's mount is dead. Unmount it. It has no expected failure yet.
