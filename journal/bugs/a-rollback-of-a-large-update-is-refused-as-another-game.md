# The rollback of a large update is refused as another game

Found as new. Severity S1. Mended.

**Found by.** An independent test of a studio's commands.

**How it showed.** 2.0 more than doubled the number of data files, and was withdrawn. The update back to 1.9 exited with 3, and left 2.0 installed.

**Cause.** A step back was judged as a step forward, although an old release cannot know of later files.

**Fix.** The same key may go back to an earlier release of the game, or to a fix that [descends from one](a-fix-of-the-old-game-is-refused.md).

**Test.** `a_large_update_is_rolled_back_to_the_release_before_it_or_to_a_fix_of_that`.

**Cost.** None.
