# `installed` ignored damage that `verify` had found

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** It said `playable` of a rotten game whose later part was cut short, and `ready` of one with a linked pak that `verify` called wrong. On a full disk, `verify` could not write its note at all.

**Cause.** Damage was noted only beside a finished record, and only for plain files.

**Fix.** It is noted for any game that may be played, and for links. If the note cannot be written, an empty file takes its place, which needs no block of the disk.

**Test.** `rot_that_was_found_counts_while_a_later_part_is_cut_short`, `a_linked_pak_that_verify_calls_wrong_is_not_ready` and `rot_that_was_found_counts_though_its_note_cannot_be_written`. All failed before.

**Cost.** Where it may not make a file, `verify` can only exit with 5, and warn that `installed` will not know.
