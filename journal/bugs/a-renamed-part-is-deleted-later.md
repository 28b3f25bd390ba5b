# A renamed part was deleted by a later release

Found as new. Severity S1. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** `fr` became `french`, and was kept. A later release renamed its paks, and the update deleted it.

**Cause.** The new name was inferred from the paths at each run, and never noted.

**Fix.** The install notes which parts it has kept in the place of a missing name.

**Test.** `a_renamed_part_stays_once_its_files_are_renamed_too`, which failed before.

**Cost.** None.
