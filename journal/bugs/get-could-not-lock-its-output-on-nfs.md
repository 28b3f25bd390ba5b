# `get` could not lock its output on NFS

Found as new. Severity S2. Mended.

**Found by.** Troubles from other tools' public reports, tried on the real programs.

**How it showed.** `get` of one file exited with 1.

**Cause.** NFS gives an exclusive lock only on a file that is open for writing.

**Fix.** When the lock is refused for that reason, the file is opened for writing. Doing so always would keep a saved program from being run during `--linger`.

**Test.** `get_saves_on_nfs_and_keeps_a_second_one_out`, which imitates that rule. Real NFS has not been tried.

**Cost.** None on other drives.
