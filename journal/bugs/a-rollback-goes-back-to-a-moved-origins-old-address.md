# A rollback goes back to a moved origin's old address

Found as new. Severity S2. Mended.

**Found by.** A second independent test of the operator's tools.

**How it showed.** An origin was moved with `amend CHANNEL`. After a rollback, players dialled its old address, and never finished.

**Cause.** Only the live release was amended.

**Fix.** Given a channel and no `--release`, `--move-origin` also amends each other served release that the key has signed. `promote` warns of any further release that lacks the move.

**Test.** `a_rollback_finds_an_origin_that_was_moved_by_the_channel`.

**Cost.** None.
