# A deleted game was finished into a withdrawn release

Found as B74. Severity S1. Mended.

**Promises.** Z37.

**Found by.** A review of the project's own caveats.

**How it showed.** An update was killed between a file's two renames, and the player deleted the game. The next run filled the folder with the withdrawn release, and ended with 0.

**Cause.** Whatever was not a whole version counted as a mix, which is finished without a yes.

**Fix.** A folder with no file of the game needs a yes. A commit that could itself take every file away, as in a game of one pak, first says so in the note `emptying`. Its empty folder counts as a mix only while all the new files are in the stage. If one has left it, the update had put that in place, and somebody else has deleted it.

**Test.** `a_mix_that_the_player_has_deleted_does_not_become_a_withdrawn_release`, and `nor_does_one_whose_update_had_emptied_it_on_the_way`, which failed without the rule about the stage.

**Cost.** One more note for such a commit. If it is killed while the folder is empty, and a staged file is then lost, the next run needs a yes.

**The rest.** The update deletes the old files one by one, and may be killed after any of them. The player's deleting the others leaves a disk that a later kill leaves too, so no rule can tell the two apart. A run that finds such a folder, and knows of the withdrawal, now removes the note, and the folder counts as deleted from then on. The exception is a game whose every old file the update has provably taken itself: a lone file, or paks that lie in the stage for a rewrite. That state can last for minutes, and leaves the player nothing to delete.

The test is `nor_does_one_of_which_the_player_has_deleted_only_what_was_about_to_go`, which failed without this. The cost is that a player whose update was killed at just that moment needs the rollback or the next release.
