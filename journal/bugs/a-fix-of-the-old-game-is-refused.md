# A fix of the old game is refused as another game

Found as new. Severity S2. Open.

**Found by.** An independent test of the latest fixes.

**How it showed.** 2.0 added many files and renamed its main pak. The same channel then went on to a fix of 1.0, and `update` exited with 3.

**Cause.** `is_a_way_back` lets a channel vouch only for a release with a lower number.

**Still open.** After a large update that renamed most of the game's data, a fix of the version before it needs `--replace`. The expected failure is `a_channel_goes_on_to_a_fix_of_the_old_game_after_a_large_update_that_renamed_its_pak`.
