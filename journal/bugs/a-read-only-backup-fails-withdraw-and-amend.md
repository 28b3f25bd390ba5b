# A read-only backup makes `withdraw` and `amend` fail

Found as new. Severity S3. Mended.

**Found by.** An independent test of the latest fixes, on the real programs.

**How it showed.** With a read-only snapshot beside `--out`, and another release's copy of the key, both exited with 1.

**Cause.** They [write into every folder](a-backup-folder-takes-the-withdrawal.md) that holds the release.

**Fix.** A folder that may not be written is taken for a backup, if another that holds the release may be. It is read like the rest, and is named in a `read-only` line. The manifest that was given must still be written.

**Test.** `a_read_only_backup_fails_no_statement_whichever_key_is_given`, which failed before.

**Cost.** A read-only original beside a backup that can be written is taken for the backup. Every command reads both, so none misses the statement while they lie together.
