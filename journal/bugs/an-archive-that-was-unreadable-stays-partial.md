# An archive that was unreadable at the start was never read again

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers, by reading.

**How it showed.** An origin started while its folders of withdrawals could not be listed. After they could, it still did not tell of a dropped release's withdrawal.

**Cause.** A flag noted the failure, and nothing tried again. A failure to list `state/also` was not even noted.

**Fix.** The archive keeps each path that it could not read, and an origin tries those once a second. Until then it says no to whatever they may withdraw.

**Test.** `withdrawals_that_could_not_be_read_at_the_start_are_told_once_they_can`, which was seen to fail without the fix.

**Cost.** None.
