# An edit that came while a repair was setting the old bytes aside was lost

Found as new. Severity S1. Mended.

**Found by.** A developer, or an independent check of an earlier fix; which of them was not recorded.

**How it showed.** With the copy's sync held up for two seconds, 8 of 256 marks that were written meanwhile were afterwards nowhere on the disk.

**Cause.** The repair read its slots, copied and synced them, and then wrote without another look.

**Fix.** It reads them again after each copy. If they change during four copies in a row, it stops with an error.

**Test.** `an_edit_that_lands_while_a_copy_is_being_synced_is_set_aside_too` in `crates/cli/tests/commands/get_faults.rs`.

**Cost.** One more read of a slot for each generation.

**Independent check.** The fix was read. Ten repairs were each killed at another sync and resumed, and every overwritten mark had been set aside. No edit was raced
against a copy.
