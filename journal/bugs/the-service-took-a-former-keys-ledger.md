# A key that was handed over could still lift bans

Found as new. Severity S1. Mended.

**Found by.** The independent test of the servers.

**How it showed.** The old key signed an amnesty on an earlier ledger. The origin refused that ledger, and the service beside it ended a forger's ban.

**Cause.** The service had its own reader, which took any ledger that was no ancestor of its last.

**Fix.** That reader only carries ledgers to the keeper now. The service and the list of channels go by what the keeper holds. A service with no origin has a keeper of its own.

**Test.** The scene `a_former_keys_ledger` in `tools/month/service_faults.py`.

**Cost.** None.
