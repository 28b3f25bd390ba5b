# `withdraw` skips a public folder that has no statement

Found as new. Severity S1. Mended.

**Found by.** A second independent test of the operator's tools.

**How it showed.** A release of an earlier format was withdrawn by its channel, with the key in its own folder. It could then be promoted again from that folder.

**Cause.** A copy was known only by a current statement in it, which earlier formats lack.

**Fix.** A folder whose manifest is this release's is a copy too.

**Test.** `and_the_releases_own_folder_though_that_has_no_statement_yet`.

**Cost.** None.
