# A handover only warns of derived origins' keys

Found as new. Severity S1. Open.

**Found by.** A review of the ledger's design against what was built.

**Promises.** None.

**Cause.** A manifest from before ledgers has spare origins' keys that follow from the publisher's. A handover does not revoke them.

**Test.** No expected failure has been written yet.

**Still open.** After a handover, the thief of the old key can still act as an origin that was added to a release from before ledgers. Run `revoke` with the old key's id.
