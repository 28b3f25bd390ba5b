# An origin that was once started by hand trusts a restored disk

Found as new. Severity S1. Mended.

**Found by.** The independent test of the Windows program and ordinary users.

**How it showed.** An origin ran as a service, then once without the service's runtime folder, where it confirmed a rollback. On a restored disk in the same boot, the service was sure at once, and a player installed the withdrawn release.

**Cause.** The note that spares a restart lies in the first runtime folder that a run can write, so the second run left the first one's note standing.

**Fix.** Each run leaves an empty file in `/dev/shm`, which every account can list. A note holds only while the marks of runs with other runtime folders are as they were.

**Test.** `a_run_with_another_runtime_folder_changes_the_marks_and_a_restart_does_not`.

**Cost.** An origin that cannot write to `/dev/shm` is unsure after each restart. Two containers that take turns on one volume have a `/dev/shm` each, and do not see each other's marks.
