# An origin could not start while the records' share was down

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** `serve` exited with 1, and blamed the game's store. Players with tickets could not update.

**Cause.** The folder was opened once, at the start.

**Fix.** A store's folder is looked for at each use, and only the service waits for it.

**Test.** The scene `failing_records` in `tools/month/service_faults.py`.

**Cost.** None.
