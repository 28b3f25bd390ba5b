# A dropped file that the game writes again is set aside at every check

Found as new. Severity S2. Open.

**Found by.** An independent test of the fixes to installs.

**How it showed.** A release stopped shipping `settings.ini`, since the game writes the same defaults itself. Every check set that file aside. With no origin, `update` ended with 13 and `verify` with 5.

**Cause.** [The fix for an old pak that is copied back](an-old-pak-that-is-copied-back-is-called-right.md) brought this. Both are a file with an old release's very bytes at a dropped path, and the install cannot see who wrote it.

**Fix.** None yet. Undoing that fix would call a game with an old pak right, which is worse, and so would a guess from size or from repetition. The release would have to say which dropped paths the game writes.

**Test.** `a_dropped_file_stays_if_the_game_writes_it_again`.

**Cost.** None.

**Still open.** If a game writes a file with exactly the bytes that an older release shipped at that path, `verify` calls it a fault, and every update needs a yes and sets it aside. One changed byte avoids that.
