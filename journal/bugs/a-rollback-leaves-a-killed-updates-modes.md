# A kill and a rollback left a file executable that no release marks so

Found as new. Severity S3. Mended.

**Promises.** None.

**Found by.** A lead of an independent test of installs.

**How it showed.** A release only added files and changed modes. Its update was killed after it had set them, and the studio rolled back. The file stayed executable through all later updates.

**Cause.** The old version's bytes were whole, so the commit was taken back, but its modes were not. A bit that no build on record has counts as the player's own.

**Fix.** Taking a commit back also puts back the modes that it has changed. The record notes the bits that the player had set before, and those stay. A game with no record notes them too, by comparing its files with every older version that the release describes.

**Test.** `a_rollback_takes_back_the_modes_that_a_killed_update_has_set` and `so_it_does_in_a_game_with_no_record`, which failed without the fix.

**Cost.** None. If both copies of the record are lost after the kill, nothing shows who set a bit, and it is kept as the player's.
