# `promote` makes a withdrawn release live on a site that was lost

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** The withdrawal lay on the site and at a running origin. The site's share was not mounted, and `promote --copy` filled the empty folder with exit 0.

**Cause.** The channel's own site never counted as out of reach, so no origin was asked.

**Fix.** The origins are asked. If none confirms the release, `promote` exits with 7. Those that follow the site cannot start without it, so `--origins-down` lets it go on.

**Test.** `a_lost_site_is_not_made_again_with_a_release_that_an_origin_knows_to_be_withdrawn` and `a_lost_site_is_not_made_again_with_a_withdrawn_release_while_the_origins_are_down`, which failed before.

**Cost.** Such a promotion waits some seconds for origins that are down, and then needs that option.
