# A folder that may be entered but not read left an update half done

Found as new. Severity S3. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** With the game's folder, or one that the new version drops, at mode 0311, `update` marked the game as not ready and then failed with code 1.

**Cause.** Such a folder can be changed, but not opened to be synced. Only the right to write was checked beforehand.

**Fix.** The game's folder, and each in which a name changes, is opened before anything is fetched, and again just before the first change. So are the stage
and the folders for what is set aside. The error names the folder.

**Test.** `a_folder_that_may_be_entered_but_not_read_stops_the_update_before_it_begins` in `crates/update/src/install/tests/refusals.rs`.

**Cost.** None.

**Independent check.** As an ordinary user, with the game's folder, one that changes, or `.patchswarm` at mode 0311, `update` ended with 1, named the folder,
and left the old version whole.
