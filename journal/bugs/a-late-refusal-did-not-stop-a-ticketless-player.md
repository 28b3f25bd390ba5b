# A refusal that came late did not stop a player with no ticket

Found as new. Severity S3. Mended.

**Found by.** The independent test of the core.

**How it showed.** With `--cdn-without-ticket`, a banned account whose first request met a closed port was refused at its second, and installed the game all the same.

**Cause.** Only the first answer reached the update.

**Fix.** A refusal at any later try ends the download with 4.

**Test.** `a_refusal_that_comes_late_ends_a_download_from_the_cdn`.

**Cost.** None.
