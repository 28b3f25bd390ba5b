# A restarted server counted a player twice

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** A player who resumed after a clean restart counted twice, and its wait of 19 s showed as 0.5.

**Cause.** The roll of players was only in memory.

**Fix.** It is saved every 10 s, and at the end.

**Test.** The scene `figures` in `tools/month/service_faults.py`.

**Cost.** About 6 MB are written every 10 s in a launch of 250,000.
