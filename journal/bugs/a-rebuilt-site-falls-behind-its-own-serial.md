# A site that is made again gets a lower serial than it had

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** One promotion had been made with a clock that was a month ahead. The site was later lost. The next `promote` ended with 0, and every install exited with 3.

**Cause.** The serial went by the file and the clock alone.

**Fix.** It also follows the one in the note beside the key.

**Test.** `a_site_that_is_made_again_follows_the_serial_that_it_last_had`, which failed before.
