# Rot in an earlier release fails an origin's health

Found as new. Severity S3. Mended.

**Found by.** An independent test of the servers.

**How it showed.** During a slow repair of an earlier release, `/health` was 503 with `not_disclosing_keys`.

**Cause.** That release's peer stops for the copy, and its silence counted against the whole server.

**Fix.** An earlier release that is being copied need not disclose keys.

**Test.** `a_slow_repair_of_an_earlier_release_fails_no_health_check`.

**Cost.** None.
