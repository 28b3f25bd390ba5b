# A part that was not chosen stayed in the game at its old version

Found as new. Severity S1. Mended.

**Found by.** An independent test of installs.

**How it showed.** A whole copy with no record was updated with fewer parts. The others stayed through later updates, and the game was called ready.

**Cause.** Only the chosen parts of the release were among the builds whose paths are looked at.

**Fix.** The whole build is among them.

**Test.** `a_copy_with_no_record_loses_the_parts_that_are_not_chosen`.

**Cost.** One look at each path of the other parts.
