# A staging site that is no longer followed goes live

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** Production's channel was a copy of staging's. An origin that had followed both was restarted for production alone, and gave its players the staged release.

**Cause.** The store took its copy of staging's file for production's under another spelling, and it was the later one.

**Fix.** Where a place has a kept copy of its own, another place's copy no longer counts if it has had a higher release number. A rollback that only the other place had shown still counts.

**Test.** `a_staging_site_that_is_no_longer_followed_speaks_for_no_other`.

**Cost.** A server that is left with only a stale cache forgets a new release until that cache has it. A staged release with no higher number is [the open case of a copied file](an-origin-mixes-up-two-channels-of-one-name.md).
