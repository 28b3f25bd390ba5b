# A folder that the player made let a withdrawn release into an untouched game

Found as new. Severity S1. Partly mended.

**Found by.** An independent tester of the fixes.

**How it showed.** An update was killed before its first change. The old game then made `saves/`, which the new release lists too. The release was
withdrawn, and the next run installed it.

**Cause.** Any folder is as the release has it, so it counted as the update's own work.

**Fix.** A folder or an empty file where nothing was is no sign of that.

**Test.** `nor_does_a_folder_of_saves_that_the_release_lists_too` in `crates/update/src/install/tests/untouched.rs`, which fails without the fix.

**Cost.** Empty folders and files that a killed update did make stay in the old game.

**Independent check.** An independent tester reran both cases, and the withdrawn release stayed out. An empty file that the killed update had placed
stayed in the game, through later updates too.

**Still open.** If an update dies when it has placed nothing but empty files, and its release is then withdrawn, those files stay in the game for good. Left to try: remember the begun build
beside a ready record. The expected failure is `an_empty_file_that_a_killed_update_placed_is_removed_by_the_next`.
