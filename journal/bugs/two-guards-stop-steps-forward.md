# Two guards against stale channels stop steps forward

Found as new. Severity S3. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** With `live/game.channel` and `next/game.channel`, a hotfix made a pre-load with a higher number exit with 3. And with the origins down, a game that had come by a manifest fetched nothing by a studio's first channel, and `status` exited with 13.

**Cause.** The first met [the rule for a channel that is begun anew](an-install-undoes-a-rollback-that-it-has-seen.md), since only a lower number was ordered by its unlock. The second [waited for an origin](a-stale-channel-takes-back-what-a-manifest-installed.md) before the download, though its commit does that anyway.

**Fix.** Any pre-load is ordered by its unlock. That wait comes first only under `--web-confirms`.

**Test.** `a_hotfix_of_the_live_game_does_not_keep_the_preloads_channel_from_installing` and `a_first_channels_release_is_weighed_and_fetched_while_no_origin_answers`.

**Cost.** None.
