# A folder that the player made let a withdrawn release into an untouched game

Found as new. Severity S1. Mended.

**Found by.** An independent tester of the fixes.

**How it showed.** An update was killed before its first change. The old game then made `saves/`, which the new release lists too. The release was
withdrawn, and the next run installed it.

**Cause.** Any folder is as the release has it, so it counted as the update's own work.

**Fix.** A folder or an empty file where nothing was is no sign of that. Since the update may have made it all the same, it is listed in the note `strays` when the record is taken
back, and the next update removes it if it is still empty.

**Test.** `nor_does_a_folder_of_saves_that_the_release_lists_too` in `crates/update/src/install/tests/untouched.rs`, which fails without the fix. So do
`an_empty_file_that_a_killed_update_placed_is_removed_by_the_next` there, and `empty_files_and_folders_go_with_the_next_update_unless_the_player_has_filled_them` in `taken_back.rs` beside it.

**Cost.** Empty folders and files that a killed update did make stay in the old game until its next update, and `verify` calls such a file `dropped`.
That update also removes one that the old game had made, if it is empty.

**Independent check.** An independent tester reran both cases, and the withdrawn release stayed out. An empty file that the killed update had placed
stayed in the game, through later updates too.
That was mended afterwards.
Another tester found that in a game with no record the strays could pass for its version, so that a save in one of them was set aside. They are now left out of that guess:
`empty_files_do_not_pass_for_the_version_that_a_game_with_no_record_holds`, which failed without that.
An independent tester withdrew the release after 218 interrupted updates, and it never got into an untouched game. But in a small game with no record
the strays passed for the old version, and a save at one of their paths was set aside.
What broke there has since been mended.
An independent tester reran the case of the strays, and the player's save stayed in the game (4 of 4).
