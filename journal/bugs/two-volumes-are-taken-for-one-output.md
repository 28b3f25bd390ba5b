# Two volumes were taken for one output

Found as new. Severity S3. Mended.

**Found by.** An independent test of the fixes to `get` and the libraries.

**How it showed.** Two outputs were the roots of volumes mounted in one folder. While `get` served one, a `get` on the other exited with 6. So did any download into a folder on which another program held a `lockf`.

**Cause.** A run marks its output by locking one byte of the parent folder. The inode number alone chose that byte, and any lock that covered it counted as ours.

**Fix.** The device's number goes into the choice. A lock of more than one byte tells nothing, so the output's own lock decides.

**Test.** `the_roots_of_two_volumes_are_told_apart` and `another_programs_lock_on_the_folder_is_not_one_of_ours`.

**Cost.** None.
