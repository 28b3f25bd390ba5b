# An update during play could end without installing, fail, or lose a pre-load

Found as new. Severity S1. Mended.

**Found by.** The independent test of the clients.

**How it showed.** With `setPlaying(true)`, `update()` succeeded without installing a chosen part, failed with 8 though the install would have fitted, and changed a game that had no record. Going back to the live channel deleted a finished pre-load.

**Cause.** A fetch counted as the whole update if the game had its release, and its failure as the update's. Only a game with a record counted as able to run, and every other release's fetch as in vain.

**Fix.** A fetch ends the update only if `status` would call the game up to date. One that lacks room waits for the game to close. Any folder with files may be running, and a sealed fetch stays.

**Test.** `a_part_that_is_chosen_during_play_is_installed_afterwards`, `a_download_that_does_not_fit_ahead_waits_for_the_game_to_close`, `a_running_game_that_has_no_record_is_left_alone` and `a_pre_load_that_was_fetched_during_play_outlasts_the_way_back_to_the_live_channel`.

**Cost.** None.
