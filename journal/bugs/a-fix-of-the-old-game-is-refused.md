# A fix of the old game is refused as another game

Found as new. Severity S2. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** 2.0 added many files and renamed its main pak. The same channel then went on to a fix of 1.0, and `update` exited with 3.

**Cause.** `is_a_way_back` lets a channel vouch only for a release with a lower number.

**Fix.** Both releases [sign that they descend from 1.0](an-editor-with-a-base-deletes-the-game.md), and that is enough. If 2.0 was forced, the game's channel may go back to the line that it ended.

**Test.** `a_channel_goes_on_to_a_fix_of_the_old_game_after_a_large_update_that_renamed_its_pak` and `a_player_leaves_a_large_beta_for_a_live_game_that_has_moved_on`.

**Cost.** None besides that page's.
