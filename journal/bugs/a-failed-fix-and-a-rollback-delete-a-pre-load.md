# A failed fix and a rollback deleted a pre-load

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** An update to a pre-load's fix ended with 6 or 8. The pre-load's parts were forgotten, and the next check of the old game deleted its download.

**Cause.** The reservation ended when the fix was admitted.

**Fix.** It ends once the fix is installed. On a short disk, only the objects that the fix does not list go sooner, and the fix takes over what was staged.

**Test.** `a_preload_and_its_parts_outlast_a_fix_that_is_not_installed`, which failed before.

**Cost.** None.
