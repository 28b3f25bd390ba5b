# On a disk without modes, `verify` called every plain file wrong

Found as F21. Severity S3. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** On exFAT, `verify` exited with 5 right after `update` had exited with 0.

**Cause.** Every file there looks executable.

**Fix.** `update` tries whether modes stick, and if not leaves a note for `verify`, which writes nothing. The note names the kind of file system, and lapses on
another.

**Test.** `modes_are_not_compared_for_as_long_as_the_disk_has_none` in `crates/update/src/install/tests/odd_disks.rs`.

**Cost.** None.

**Independent check.** The fix was read, and the case that first showed the bug was run again on real processes, on Linux. Neither found a fault.
