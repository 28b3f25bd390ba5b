# A dropped file that the game wrote again was set aside at every check

Found as new. Severity S2. Partly mended.

**Found by.** An independent test of the fixes to installs.

**Promises.** Z29, Z46.

**How it showed.** A release stopped shipping `settings.ini`, since the game writes the same defaults itself. Every check set that file aside. With no origin, `update` ended with 13 and `verify` with 5.

**Cause.** [The fix for an old pak that is copied back](an-old-pak-that-is-copied-back-is-called-right.md) brought this. Both leave an old release's very bytes at a dropped path, and the install cannot see who wrote them.

**Fix.** The path decides. A file stays if the release's `--keep` covers it, or if it is named like settings, a log or a save. For any other name the two cases leave the same disk, so no rule can get both right.

**Test.** `a_dropped_file_stays_if_the_game_writes_it_again`. The reproduction's second `release` was given `--force`, since that build changes every file and drops one.

**Cost.** Old settings that a backup puts back stay too, and `verify` passes them.

**Still open.** If a game writes exactly the bytes that an older release shipped at that path, under a name that is not a usual one for settings, `verify` calls it a fault and every update sets it aside. Cover the path with `--keep`. The expected failure is `a_dropped_file_of_any_name_stays_if_the_game_writes_it_again`.
