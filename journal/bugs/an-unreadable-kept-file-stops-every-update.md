# A kept file that may not be read stopped every update

Found as new. Severity S3. Mended.

**Found by.** An independent test of installs and launchers.

**How it showed.** The game had once been run by root. `update`, `status` and `verify` ended with 1.

**Cause.** Kept files were hashed like any other.

**Fix.** One that may not be opened counts as there, and is not read.

**Test.** `a_kept_file_that_may_not_be_read_stops_nothing`.

**Cost.** None.
