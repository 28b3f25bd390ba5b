# Staging a release stops the live channel

Found as new. Severity S2. Mended.

**Found by.** An independent test of the fixes to channels.

**How it showed.** A studio promoted on a staging site, and published by copying it. Its origin followed both. While a release was only staged, production's players got exit 13, and its `renew` exit 5.

**Cause.** Both files have one id, and an origin confirms only the later. Production's has the same bytes as a stale cache's copy of staging would.

**Why no origin can tell.** Take a studio with two web servers for one channel, whose upload of a new release has reached only the first. Its origin follows both. A player with the earlier copy must not get a yes, or it ends with 0 on a release that has been replaced. That origin and that player have read the same bytes, in the same order, as those of the studio that stages. So one of the two must fail, and it is the one that loses only time. fea3be8c chose the other.

Matching the player's URL against the origin's would not help, since the second web server's players have a URL of their own too. Where the staging site is the copy, [`promote` now refuses it](an-origin-mixes-up-two-channels-of-one-name.md).

**Fix.** A game's [ledger](../the-ledger.md) has one channel of each name, so there is no staging copy to tell apart. `promote` refuses a name that was last promoted in another folder, unless it is told that the two are one channel. A staging site has a name of its own, and an origin follows both.

**Test.** `a_release_that_is_only_staged_leaves_the_live_one_to_its_players`.

**Cost.** A studio that published by copying staging's file now promotes from one channel to the other.
