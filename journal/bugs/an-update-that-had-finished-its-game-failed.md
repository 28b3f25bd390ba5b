# An update that had finished its game failed, if its URL was slow to fail

Found as new. Severity S3. Mended.

**Found by.** CI, where `a_rewrite_ends_though_its_manifests_url_gives_a_web_page` exited with 7.

**How it showed.** Behind a portal's page, the update of a half updated game sometimes exited with 0, and sometimes with 7. The game was whole either way.

**Cause.** [Finishing the game after 5 s](a-half-updated-game-waited-for-a-dead-network.md) brought it in. That drops the kept manifest, on which a failed fetch falls back. The fetch's tries take a random 3 to 6 s.

**Fix.** The kept manifest is read before the fetch.

**Test.** `a_rewrite_that_has_ended_before_its_url_fails_is_a_success`.

**Cost.** None.
