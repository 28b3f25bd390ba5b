# A `promote` that waits its turn undoes the one before it

Found as new. Severity S1. Mended.

**Found by.** An independent test of the operator's tools.

**How it showed.** A handover was started while `promote --copy` copied a new release. Both exited with 0, and the old release was live.

**Cause.** `promote` read its source channel before it took the folder's lock.

**Fix.** It takes the lock first. Since copying may take long, it also looks for a withdrawal again just before it signs.

**Test.** `a_promotion_that_waits_its_turn_reads_its_source_only_then`.

**Cost.** A promotion that is refused may leave an empty folder for its channel.
