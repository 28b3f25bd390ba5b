# A rollback deletes a part that only a fetch left out

Found as new. Severity S1. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** Version 1 had `en,hd`. `--fetch-only --parts en` began 2, a plain update to 2 was stopped or superseded, and 2 was rolled back. The next update deleted `hd` from version 1.

**Cause.** `keep_choice` makes a fetch's parts the install's at admission, and only a lack of room or a withdrawal in that run takes them back.

**Fix.** One rule replaces the notes of what to take back: a choice is kept under its own release, and becomes the game's only once the record shows that this release has committed.

**Test.** `a_rollback_keeps_a_part_that_only_a_fetch_left_out`, which failed before.

**Cost.** The note `choice` has format 2, which earlier programs refuse. `earlier-choice` is gone.
