# A seeder's failed note was not written again

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** After one failed write, the seeder could not start without the service.

**Cause.** The note was written only when the terms changed.

**Fix.** Every note is tried until it is saved, and `/health` warns meanwhile.

**Test.** The scene `bans_without_the_cdn` in `tools/month/service_faults.py`.

**Cost.** None.
