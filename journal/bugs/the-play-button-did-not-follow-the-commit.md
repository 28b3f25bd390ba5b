# `playable` and `setPlaying` did not follow the real moment of the commit

Found as new. Severity S1. Mended.

**Found by.** The independent test of the clients.

**How it showed.** `playable` was false for as long as an update waited for its confirmation, and `setPlaying(true)` was then ignored, so the game changed while it ran. It stayed true during a repair's commit, and at the start of a rewrite in place.

**Cause.** Both went by the phase. `committing` begins before the confirmation, and `rewriting` after the first change.

**Fix.** The installer reports `changing` just before it notes a commit, and then looks once more whether it has been stopped. Both go by that.

**Test.** `an_update_that_awaits_its_confirmation_leaves_the_game_playable_and_yields_to_it` and `the_button_is_off_before_a_repair_changes_anything`.

**Cost.** One more event.
