# A game that was started while its update was paused was updated all the same

Found as new. Severity S2. Mended.

**Found by.** An independent check of the mended code.

**How it showed.** An independent check paused an update just before its commit, opened one of the game's files, and resumed. The open file was
replaced with exit code 0, or a rewrite in place began and left the game unplayable.

**Cause.** The pause was waited out after the look for open files, and not before it.

**Fix.** The look is made after any pause, and made again if a pause comes meanwhile.

**Test.** `a_game_that_is_started_during_a_pause_is_left_whole` in `crates/cli/tests/commands/update_last_look.rs`.

**Cost.** None.

**Independent check.** A file was opened during a pause at the last look, once before a commit and once before a rewrite in place. Both ended with 6 and left
the old version whole.
