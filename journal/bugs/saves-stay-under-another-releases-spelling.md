# Saves stayed under another release's spelling

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** An update was killed once it had renamed `saves` to `Saves`, and was rolled back. The old game found no saves. Nor did a new one, if `saves` was the player's link.

**Cause.** A game counted as whole whatever had become of its folders, and a link was not taken for the folder that it stood for.

**Fix.** A game whose filled folder has another spelling is a mix, and is finished before the rollback. A link for a folder that the build leaves empty is renamed.

**Test.** `saves_come_back_with_a_rollback_of_an_update_that_had_only_moved_them` and `a_link_to_saves_elsewhere_follows_the_new_spelling`. Both failed before.

**Cost.** None.
