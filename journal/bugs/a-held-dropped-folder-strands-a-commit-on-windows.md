# On Windows, a held folder that the release drops stopped the update in its commit

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and pre-loads, under Wine.

**How it showed.** A program held such a folder, and shared it only for reading. `update` ended with 6, and the game was half updated until that program had closed.

**Cause.** The folder was first opened for writing by the sync at the end of the commit.

**Fix.** On Windows it is synced in the last look too, before anything changes.

**Test.** `a_held_folder_that_the_release_drops_stops_the_update_before_anything_changes`.

**Cost.** One more sync of each dropped folder there.
