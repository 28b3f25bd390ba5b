# `DiskRots` does not fire for a following server

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** A promotion ended the alert, and rot in a beta never began it.

**Cause.** The metrics were those of one release.

**Fix.** Counters are added up over all the peers that the process has run.

**Test.** `rot_is_reported_until_a_restart_though_its_release_has_gone`.

**Cost.** None.
