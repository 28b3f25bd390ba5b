# A ban that waited for the records stopped all tickets

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** While a forger's ban waited to be written, even tickets that needed no write failed.

**Cause.** One thread read the rules and wrote bans, so the rules went stale.

**Fix.** Each duty has a thread, and the one that reads the rules never writes.

**Test.** The scene `a_hung_write` in `tools/month/service_faults.py`.

**Cost.** A service has ten threads for its duties, where it had five.
