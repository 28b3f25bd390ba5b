# Pre-loaded parts that lacked room blocked the live game

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and pre-loads.

**How it showed.** A player pre-loaded more parts than the game had, and their update ended with 8. So did every plain update of the old game after it.

**Cause.** The pre-load's parts had become the install's, and the refusal did not take them back.

**Fix.** It does, and they count for the pre-loaded release alone again.

**Test.** `preloaded_parts_that_lack_room_count_only_for_their_release`.

**Cost.** If the update that lacks room is to a fix of the pre-loaded release, the parts must be named again.
