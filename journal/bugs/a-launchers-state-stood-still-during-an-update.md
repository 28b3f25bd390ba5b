# `playable` and `outdated` forgot the disk during an update

Found as new. Severity S1. Mended.

**Found by.** The independent test of the clients, and a review of its fixes.

**How it showed.** A repair that had found rot called the game playable for as long as it waited for its confirmation. A half updated game that was finished while its channel was silent stayed unplayable. `outdated` fell to false until an update had read the channel, and at the end of one that finished a withdrawn release.

**Cause.** A launcher did not look at the disk during its own update, and took both fields from that update's reports alone.

**Fix.** It goes on looking, except from `changing` until the game is playable again. A reading that began before either report is dropped. `outdated` also goes by what was known before.

**Test.** `a_repair_that_waits_does_not_call_a_rotten_game_playable`, `a_game_that_is_finished_while_its_channel_is_silent_can_be_played_at_once`, `a_game_stays_outdated_while_its_update_has_yet_to_read_the_channel` and `an_update_that_finishes_a_withdrawn_release_ends_as_outdated`.

**Cost.** A look at each file's length and time during an update too: every 10 s, and within 2 s of a new note.
