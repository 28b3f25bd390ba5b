# A playable game was refused a fetch

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** An update was killed while it moved a later part in. `installed` said `playable`, but `--fetch-only` ended with 5 and called the game half updated.

**Cause.** A fetch took any unfinished commit for a half updated game.

**Fix.** A commit that only adds a part does not count, as for `installed`.

**Test.** `a_game_whose_later_part_was_cut_short_can_fetch`.

**Cost.** None.
