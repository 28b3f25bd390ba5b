# A sealed hotfix deleted the pre-load, and a part of the game

Found as new. Severity S1. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** A player pre-loaded the next game with fewer parts. An update to a sealed event of the old game deleted that pre-load, took over its `--parts`, and so deleted a part.

**Cause.** Any sealed release replaced any sealed pre-load.

**Fix.** A pre-load is noted with its channel and its number. A sealed release replaces it only if it comes by the same channel, or builds on it. With no channel to tell, one of a higher number does.

**Test.** `a_sealed_event_of_the_old_game_leaves_another_channels_preload_alone`, and `a_note_of_fetches_in_format_1_is_read`.

**Cost.** The note `fetched` has format 2.
