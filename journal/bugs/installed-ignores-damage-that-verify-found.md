# `installed` ignored damage that `verify` had found

Found as new. Severity S2. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** It said `playable` of a rotten game whose later part was cut short, and `ready` of one with a linked pak that `verify` called wrong.

**Cause.** Damage was noted only beside a finished record, and only for plain files.

**Fix.** It is noted for any game that may be played, and for links.

**Test.** `rot_that_was_found_counts_while_a_later_part_is_cut_short` and `a_linked_pak_that_verify_calls_wrong_is_not_ready`. Both failed before.

**Cost.** None.
