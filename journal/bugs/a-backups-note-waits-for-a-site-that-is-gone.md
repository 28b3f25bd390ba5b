# A backup's note keeps `withdraw` waiting for a site that is gone

Found as new. Severity S3. Mended.

**Found by.** A lead of an independent test of the operator's commands.

**How it showed.** A site was given up, and its line deleted from the release's `copies.txt`, as the error said. `withdraw` and `vouch` still exited with 7, and gave the same advice.

**Cause.** A backup beside the folder still had the line.

**Fix.** The error names the very file that has the line. [A read-only backup's](a-read-only-backup-fails-withdraw-and-amend.md) note, which nobody can correct, counts only for sites that are in reach.

**Test.** `a_site_that_only_a_backup_still_notes_can_be_given_up`, which failed before.
