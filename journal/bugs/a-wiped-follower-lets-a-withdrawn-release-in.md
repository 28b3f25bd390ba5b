# A wiped follower lets a withdrawn release in

Found as B56. Severity S1. Mended.

**Found by.** A review of the manual's caveats.

**How it showed.** After a rollback an origin came back with an empty disk. A player behind a stale cache installed the withdrawn release.

**Cause.** The origin was silent about a release that it did not serve, so the player took the cache's yes.

**Fix.** It now sends its channels, and says that it does not serve the release. That [beats any file's yes](../who-says-yes.md).

**Test.** `an_origin_with_an_empty_disk_says_that_it_does_not_serve_a_release_that_was_rolled_back` and, for the player, `an_origin_that_does_not_serve_the_release_beats_the_webs_yes`.

**Cost.** A call for another patch now costs an origin a whole handshake.
