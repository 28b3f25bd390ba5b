# A player fetched the rest of a withdrawn release from the CDN

Found as new. Severity S3. Mended.

**Found by.** The independent test of the launchers' libraries.

**How it showed.** A hotfix was withdrawn while a lingering player fetched it. The player then took the other 29.5 MB of 30 from the CDN.

**Cause.** A player's node kept its wish for its lead even once that was withdrawn, and the mirrors work from those wishes.

**Fix.** No role wishes for a withdrawn release.

**Test.** `a_hotfix_that_is_withdrawn_in_mid_download_is_not_fetched_from_the_cdn`.

**Cost.** None.
