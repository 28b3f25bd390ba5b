# An origin on a full disk bans no forger

Found as new. Severity S1. Open.

**Family.** Forgers that go free.

**Found by.** The independent test of the operator's tools.

**Promises.** V3.

**How it showed.** The origin verified a proof, and the account went on getting tickets, also after a restart with room. The records were healthy.

**Cause.** The service knows only the proofs that are on the origin's disk.

**Still open.** A forger's account is not banned while no origin can save the proof. Left to try: have the service read the origin's convictions in memory too. Expected failure: `a_forger_and_a_failing_disk` in `tools/month/service_faults.py`.
