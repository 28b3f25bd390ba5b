# A dropped release still decides who fits the port

Found as new. Severity S2. Mended.

**Found by.** An independent test of the servers.

**How it showed.** After `--new-origin-key` for an added origin, running servers refused the live release until they were restarted.

**Cause.** A release was compared with the one that had opened the port, also once that was dropped.

**Fix.** It is compared with those that use the port now.

**Test.** `a_release_that_has_been_dropped_does_not_decide_who_fits_the_port`.

**Cost.** None.
