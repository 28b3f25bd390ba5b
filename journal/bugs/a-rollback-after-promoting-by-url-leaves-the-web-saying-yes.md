# A withdrawal misses the site's copy of a release that is listed by URL

Found as new. Severity S1. Mended.

**Found by.** A second independent test of the operator's tools.

**How it showed.** A beta was made live by its URL. `withdraw` was given the channel's file, and exited with 0, but wrote nothing into the folder in which the release lay.

**Cause.** For a manifest on the web, the statement went only beside the key.

**Fix.** Given a channel's file, the commands also write to the release's copy in that folder.

**Test.** `a_withdrawal_reaches_the_sites_copy_of_a_release_that_is_listed_by_its_url`.

**Cost.** None.
