# After a run with read errors, a half updated game could not be finished while its URL was down

Found as new. Severity S2. Mended.

**Found by.** An independent tester, while attacking the fix of [a read error](a-read-error-made-a-mixed-game-ready.md).

**How it showed.** An update was killed halfway, and the next run could not read the files that it had placed. With a sound disk again, the game was not finished from its kept manifest.

**Cause.** The run that could not tell put the old record back, as not ready, and forgot the note by which a later run could have told.

**Fix.** Such a run leaves the record and the note as they are. It heeds a withdrawal as if the game were untouched, puts no staged file of another release in place, and the next run judges afresh.

**Test.** The first three tests in `crates/cli/tests/commands/update_read_errors.rs`. They were run without the fix, and failed.

**Cost.** While the file stays unreadable, the record names the newer release, as not ready. The release before it is admitted meanwhile, though the game may be half updated.

**Independent check.** None yet.
An independent tester reran the first cases, and the game was finished with its URL down or rolled back.
