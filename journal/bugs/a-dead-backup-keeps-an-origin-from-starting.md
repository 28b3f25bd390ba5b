# A backup that hangs or cannot be read keeps an origin from starting

Found as new. Severity S3. Mended.

**Found by.** An independent review of the latest fixes.

**How it showed.** An origin ran in the release's `--out`. With a backup beside that whose files could not be read, it exited with 1. With one that hung, it never started.

**Cause.** It [reads every folder that holds the release](a-backup-folder-takes-the-withdrawal.md) before it starts, and any failure ended it.

**Fix.** Such a folder now counts as a site that is out of reach does. The origin warns and starts, after 20 s at most. If the release is new to its state folder, it says no yes until somebody vouches.

**Test.** `a_backup_that_cannot_be_read_keeps_no_origin_from_starting` and `nor_does_one_that_hangs`, which both failed before.
