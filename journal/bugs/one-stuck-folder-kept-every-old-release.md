# A folder that could not be deleted kept every old release

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** Six releases were reported as dropped, all their objects stayed, and `/health` was silent.

**Cause.** The first error ended the sweep, and counted as success.

**Fix.** Every folder and object is tried. A release is reported only once it is gone, and a failure is a warning, which is tried again every 10 s.

**Test.** The scene `a_stuck_folder` in `tools/month/service_faults.py`.

**Cost.** None.
