# A disk that is slower at the commit than at the plan makes an update miss its deadline

Found as B118. Severity S3. Open.

**Found by.** A review of the project's own caveats.

**Promises.** B2, Z118.

**How it showed.** It follows from [the way that the time for syncs is set aside](a-deadline-left-no-time-for-syncs.md).

**Cause.** The disk is timed once, before the download, and each sync is given half as long again.

**Fix.** None yet. To assume a slow disk everywhere would leave the swarm no time for a game of many small files.

**Test.** `there_is_time_for_the_syncs_though_the_disk_was_quicker_at_the_plan`, which checks only the estimate.

**Cost.** None.

**Still open.** The update is right, but late. Give a game of thousands of files an earlier deadline.
