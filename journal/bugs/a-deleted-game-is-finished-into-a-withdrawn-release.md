# A deleted game was finished into a withdrawn release

Found as B74. Severity S1. Mended.

**Found by.** A review of the project's own caveats.

**How it showed.** An update was killed between a file's two renames, and the player deleted the game. The next run filled the folder with the withdrawn release, and ended with 0.

**Cause.** Whatever was not a whole version counted as a mix, which is finished without a yes.

**Fix.** A folder with no file of the game needs a yes. A commit that could itself take every file away, as in a game of one pak, first says so in the note `emptying`, and is finished as before.

**Test.** `a_mix_that_the_player_has_deleted_does_not_become_a_withdrawn_release`.

**Cost.** One more note for such a commit. There, a deletion by the player still cannot be told from the update's own work.
