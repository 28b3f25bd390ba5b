# Players who came back after a rollback were not counted

Found as new. Severity S3. Mended.

**Found by.** The independent test of the servers.

**How it showed.** `launch` showed none of them.

**Cause.** They were counted under the id of the delta back.

**Fix.** Its players and bytes count under the release to which it leads.

**Test.** The scene `figures` in `tools/month/service_faults.py`.

**Cost.** None.
