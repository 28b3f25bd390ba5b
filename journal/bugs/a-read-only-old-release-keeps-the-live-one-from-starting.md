# A read-only old release keeps the live one from starting

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** An origin exited with 1, since a folder under `--also` lacked its objects and took no links.

**Cause.** Any failure to share an object was fatal.

**Fix.** It is so only for the first release. Another ends by itself.

**Test.** `an_old_release_that_takes_no_objects_keeps_no_other_from_starting`.

**Cost.** None.
