# Staging a release stops the live channel

Found as new. Severity S2. Open.

**Found by.** An independent test of the fixes to channels.

**How it showed.** A studio promoted on a staging site, and published by copying it. Its origin followed both. While a release was only staged, production's players got exit 13, and its `renew` exit 5.

**Cause.** Both files have one id, and an origin confirms only the later. Production's has the same bytes as a stale cache's copy of staging would.

**Fix.** None yet. To confirm both would let a stale cache undo a rollback. The manual now warns of it.

**Still open.** If a studio publishes by copying a staging site's channel, and an origin follows both, production's players get no yes while a release is only staged. Begin each site's channel with `promote`, and promote from one to the other.
The expected failure is `a_release_that_is_only_staged_leaves_the_live_one_to_its_players`.
