# A refused part blocked every later update

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** `--parts en,hd` ended with 8. The game was no longer called ready, and every later hotfix ended with 8 too. A cancelled choice of fewer parts was carried out by the next update.

**Cause.** The choice was written when the release was admitted, and nothing took it back.

**Fix.** The earlier choice is noted. It counts again if the update lacks room, meets a withdrawal or is cancelled before it has changed the game. A stopped update keeps the new one, so that it can be resumed.

**Test.** `a_part_that_does_not_fit_is_not_chosen` and `a_new_choice_outlasts_a_stop_but_not_a_cancel`.

**Cost.** None. [One rule](a-rollback-deletes-a-part-that-only-a-fetch-left-out.md) has since replaced that note.
