# A game that saved ended its own install

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs.

**How it showed.** After `playable`, the game saved a kept file by two renames. 8 of 18 installs failed.

**Cause.** The later stages looked at that file and synced it, and took a moment's absence for a fault.

**Fix.** They leave the kept files of the playable game alone.

**Test.** `a_game_that_keeps_moving_its_save_away_does_not_stop_its_later_parts`.

**Cost.** One that is deleted meanwhile is written again only by the next update.
