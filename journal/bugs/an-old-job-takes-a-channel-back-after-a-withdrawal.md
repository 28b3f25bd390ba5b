# An old job took a channel back while its live release was withdrawn

Found as new. Severity S1. Mended.

**Found by.** An independent test of the fixes to `push`, `promote` and `rollback`, on real processes.

**How it showed.** With 1.3 withdrawn, the finished push of 1.0 was run again and went live. A rollback then left players on 1.0, and not on 1.2.

**Cause.** Beside a withdrawn release any push was let in, even of a release that the channel had left.

**Fix.** Such a push exits with 5, as it does beside a release that stands.

**Test.** `an_old_job_takes_no_channel_back_from_a_withdrawn_release`.

**Cost.** That step back needs `promote` or `rollback`.
