# `promote` makes a withdrawn release live on a site that was lost

Found as new. Severity S1. Partly mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** The withdrawal lay on the site and at a running origin. The site's share was not mounted, and `promote --copy` filled the empty folder with exit 0.

**Cause.** The channel's own site never counted as out of reach, so no origin was asked.

**Fix.** The origins are asked. If none answers it goes on and prints `unchecked`, since those that follow the site cannot start without it.

**Test.** `a_lost_site_is_not_made_again_with_a_release_that_an_origin_knows_to_be_withdrawn`.

**Cost.** Such a promotion waits some seconds for origins that are down.

**Still open.** If a site is lost and no origin answers, `promote` can make a release live that another machine has withdrawn. It prints `unchecked`, and origins that know of the withdrawal still stop players. The expected failure is `a_lost_site_is_not_made_again_with_a_withdrawn_release_while_the_origins_are_down`.
