# `vouch` exits with 1 at a dead share

Found as new. Severity S3. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** With a dead mount among a release's copies, `vouch` exited with 1, and not with 7 or 11.

**Cause.** Reading the copies failed before the command ran.

**Fix.** `vouch`, `amend` and `unlock` read only the copies that are in reach. `vouch` then asks the origins, and exits with 11 or 7.

**Test.** `vouch_says_what_to_do_about_a_dead_share`.

**Cost.** None.
