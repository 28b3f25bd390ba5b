# A stale channel installs a release that was rolled back

Found as B68. Severity S1. Mended.

**Found by.** An independent review of the known bugs, which reproduced it on real processes.

**How it showed.** The studio went back from 1.2 to 1.1 with `promote`. A cache gave a new player the earlier channel, and it installed 1.2 with exit 0, though the origin had the new channel.

**Cause.** A stamp said only that the release was served and not withdrawn, which holds for earlier releases too.

**Fix.** A stamp marks the origin's grant of each channel, and the origin sends the channel on each link. The player goes on by that one. See [Who says yes](../who-says-yes.md).

**Test.** `a_new_player_with_a_stale_channel_gets_the_release_that_was_rolled_back_to`, `a_stamp_under_an_unknown_grant_is_no_yes_until_that_grant_has_come`.

**Cost.** 24 bytes in a stamp for each channel, and each channel's file on each link to an origin. An origin that follows no channel cannot tell of one. The install remembers the origin's channel, so later runs refuse the cache's copy with 3 until that has caught up.
