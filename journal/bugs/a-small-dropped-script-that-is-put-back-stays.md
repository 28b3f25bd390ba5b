# A small dropped script that a backup puts back stays

Found as new. Severity S1. Mended.

**Found by.** The independent test of known and suspected bugs, on real processes.

**How it showed.** A release dropped a script of 5 kB, and a backup put it back. `verify` passed, and the game might have loaded it.

**Cause.** [Every small file](a-file-that-the-game-writes-is-set-aside-for-ever.md) at a dropped path counted as one that the game may have written.

**Fix.** A game does not write its own code. An exact copy of a released script, library or program is the game's at any size.

**Test.** `a_dropped_script_or_library_that_is_put_back_goes_however_small`.

**Cost.** This narrows a guess, and cannot end it: a small data file from a backup still stays, since the game may have written the same bytes. A game that writes its settings as a script, exactly as a release once shipped them, needs `--keep`.
