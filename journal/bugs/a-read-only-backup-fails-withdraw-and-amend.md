# A read-only backup makes `withdraw` and `amend` fail

Found as new. Severity S3. Open.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** With a read-only snapshot beside `--out`, and another release's copy of the key, both exited with 1.

**Cause.** They [write into every folder](a-backup-folder-takes-the-withdrawal.md) that holds the release.

**Still open.** `withdraw` and `amend` can exit with 1 if a read-only backup lies beside the release's folder. Use the key in that folder. It has no expected failure yet.
