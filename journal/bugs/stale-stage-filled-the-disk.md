# What was staged for one release kept the next from fitting, for good

Found as F16. Severity S2. Mended.

**Found by.** The independent review of saving, repair and updates.

**How it showed.** `update` needed 20 MiB and had 10, while its own stage held 20 MiB that it would have overwritten.

**Cause.** The stage was cleared only after success, and writes over staged bytes counted as new.

**Fix.** Staged files with no piece of this release are deleted before the plan is fitted, and the others count only by their growth. While the game is half
updated they are deleted only if nothing else fits, since one may be the only copy of a pak.

**Test.** `what_was_staged_for_another_release_is_deleted_before_room_is_asked_for` and `writing_over_a_staged_file_needs_no_more_room` in
`crates/update/src/install/tests/leftovers.rs`.

**Cost.** None.

**Independent check.** The fix was read, and the case that first showed the bug was run again on real processes, on Linux. Neither found a fault.
