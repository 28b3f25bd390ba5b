# A game is called ready with the empty folders of an update that was cut short

Found as new. Severity S3. Mended.

**Found by.** Seed 911337 of the model of installs, once a new note had moved its power cut.

**How it showed.** An update was cut short after it had made one empty folder. A run for another release failed for want of room, and the old game was then called ready with that folder in it.

**Cause.** The record [is meant to stay](an-untouched-game-counted-as-begun.md) until such things are cleared away. But each run now first tries to finish the earlier update, and that try judged the game as a run for the same release would.

**Fix.** That try leaves the record too.

**Test.** `another_release_does_not_call_a_game_ready_with_a_killed_updates_empty_files`.

**Cost.** None.
