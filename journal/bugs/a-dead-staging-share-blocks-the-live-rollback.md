# A dead staging share blocked the live channel's rollback

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to the studio's commands.

**How it showed.** Releases had been copied to a staging site and to the live one. Once the staging mount died, or was closed to the user, `promote`, `renew` and `release --keys` exited with 1.

**Cause.** `amended_in` read the statements of every noted copy, even one whose whole site had just been found out of reach.

**Fix.** It passes over such a site, as it does one that is not mounted. A file that cannot be read on a site within reach is still an error, and `withdraw` still fails for a site that it misses.

**Test.** `a_staging_site_that_cannot_be_read_holds_up_no_rollback_or_hotfix`.

**Cost.** A statement that lies only on the dead share is not read until the share is back.
