# An old minimum speed came back

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** A setting ended the operator's 500 Mbit/s. Once the setting was removed, they held again.

**Cause.** The value was only passed over while the settings differed.

**Fix.** A server that starts with other settings ends it for good.

**Test.** The scene `failing_records` in `tools/month/service_faults.py`.

**Cost.** None.
