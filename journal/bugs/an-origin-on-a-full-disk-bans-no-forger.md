# An origin on a full disk banned no forger

Found as new. Severity S1. Mended.

**Found by.** The independent test of the operator's tools.

**How it showed.** The origin verified a proof, and the account went on getting tickets, also after a restart with room. The records were healthy.

**Cause.** The service knew only the proofs that were on the origin's disk.

**Fix.** It also reads the origin's convictions in memory, and keeps each until the rules have it.

**Test.** The scene `a_forger_and_a_failing_disk`, in `tools/month/service_faults.py`.

**Cost.** None.
