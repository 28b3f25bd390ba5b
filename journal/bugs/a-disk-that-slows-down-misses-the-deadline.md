# A disk that is slower at the commit than at the plan makes an update miss its deadline

Found as B118. Severity S3. Mended.

**Found by.** A review of the project's own caveats.

**How it showed.** It follows from [the way that the time for syncs is set aside](a-deadline-left-no-time-for-syncs.md).

**Cause.** The disk was timed once, before the download, and each sync was given half as long again.

**Fix.** The syncs are timed again every few seconds while the download runs, and so are [the disk's reads](../after-the-last-byte.md). The pace moves its end at once.
A disk that turns slow only when the download is over leaves no time to win back, and still makes an update late.

**Test.** `there_is_time_for_the_syncs_though_the_disk_was_quicker_at_the_plan`, `a_disk_that_slows_down_is_given_more_time` and `the_download_ends_sooner_once_the_disk_is_found_slow`.

**Cost.** Five syncs every 5 s or less often, for an update of 200 files or more, and a hundredth of the disk's time for the reads.
