# A release that renames its program is refused after an event

Found as new. Severity S2. Mended.

**Found by.** An independent test of the latest fixes.

**How it showed.** A sealed release renamed the program. Meanwhile the live game gained many small files. At the launch, its players were told that this was another game.

**Cause.** The new name ended the line, though the release was an update of the live game's base.

**Fix.** An install takes a release that has a delta from a build of its own line, and most of that build's paths and data.

**Test.** `a_release_that_renames_the_program_follows_one_that_was_made_beside_it`.

**Cost.** None.
