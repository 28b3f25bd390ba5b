# A deadline that had been met sent every later hotfix to the CDN

Found as new. Severity S3. Mended.

**Found by.** The independent test of the launchers' libraries.

**How it showed.** A lingering update was `behind` from a hotfix's first byte.

**Cause.** The goal outlasted the save.

**Fix.** The deadline ends with the save.

**Test.** `a_deadline_that_was_met_sends_no_hotfix_to_the_cdn`.

**Cost.** None.
