# `withdraw` misses copies that `promote` made

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** `withdraw` succeeded, and a site still confirmed the release. It had been filled from a staging site, or its share was not mounted.

**Cause.** A copy was noted only if its source lay in the release's `--out`. A noted copy that was absent was taken for deleted.

**Fix.** `promote` also looks for that `--out` around the publisher's key. A noted copy whose site has no `releases/` at all is named by each command, and makes `withdraw` exit with 7.

**Test.** `withdraw_reaches_a_copy_that_came_from_another_site_and_fails_while_it_is_out_of_reach`.

**Cost.** A site that is gone for good must be taken out of `copies.txt`.
