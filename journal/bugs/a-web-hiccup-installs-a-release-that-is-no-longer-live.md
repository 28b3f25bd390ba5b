# A short outage of the web installs a release that is no longer live

Found as new. Severity S1. Mended.

**Found by.** An independent test of the clients.

**How it showed.** The studio rolled back during a download, and the web server answered 503 as that ended. The player installed the replaced release with exit 0.

**Cause.** The question gave the channel up after 3 s, and then took a stamp that said nothing of which release was live.

**Fix.** The stamp tells of the channel. If no origin that answers follows it, a channel that cannot be read holds the commit up. See [Who says yes](../who-says-yes.md).

**Test.** `a_rollback_is_followed_though_the_channel_cannot_be_read_at_the_commit`, `a_channel_that_cannot_be_read_holds_a_commit_up_unless_an_origin_follows_it`.

**Cost.** With origins that do not follow the channel, an update waits while the channel's server is down.

**The script.** It waits for 8 MB of the bad release, and a player may now hear of the rollback sooner. A copy also ends that wait at `superseded`. It says mended, and still shows the bug at fea3be8c.
