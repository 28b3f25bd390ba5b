# `--keep-current` ended at once if the game was up to date

Found as new. Severity S3. Mended.

**Found by.** [A check of the features together](../checking-the-features-together.md).

**How it showed.** A machine that restarted `update --linger 1h --keep-current` got `nothing_to_share` and exit code 0, and so never installed the next release.

**Cause.** With no download to serve, no peer ran, and only a peer hears of the next release.

**Fix.** Such an update runs a peer that holds nothing.

**Test.** `a_game_that_is_up_to_date_at_the_start_is_kept_current`.

**Cost.** None.
