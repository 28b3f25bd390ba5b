# A restart deleted what had been made of a later part

Found as new. Severity S1. Mended.

**Found by.** An independent test of clients and launchers.

**How it showed.** On a short disk, an install was stopped with 82 of 100 MB of its second part made. The next run fetched 93.

**Cause.** The first stage had nothing to do, and emptied the stage as any commit does.

**Fix.** A stage leaves the staged files of later parts alone.

**Test.** `a_restart_keeps_what_was_made_of_a_later_part`.

**Cost.** None.
