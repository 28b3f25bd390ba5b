# A backup of a release's folder takes the withdrawal in its place

Found as new. Severity S2. Mended.

**Found by.** An independent test of the operator's commands, on real processes.

**How it showed.** With a copy of `--out` beside it, `withdraw` by another folder's key wrote to the copy, and missed the real one and its second site.

**Cause.** The search ended at the first folder that held the release.

**Fix.** All such folders are read and written.

**Test.** `a_backup_of_a_releases_folder_does_not_keep_the_withdrawal_from_it`.

**Cost.** An origin that has the publisher's key beside its own reads every such folder as it starts. That once [kept it from starting](a-dead-backup-keeps-an-origin-from-starting.md).
