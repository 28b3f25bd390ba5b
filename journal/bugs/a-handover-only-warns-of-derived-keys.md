# A handover only warns of derived origins' keys

Found as new. Severity S1. Mended.

**Found by.** A review of the ledger's design against what was built.

**Promises.** None.

**Cause.** A manifest from before ledgers has spare origins' keys that follow from the publisher's. A handover does not revoke them.

**Fix.** `promote --previous-key` goes on to revoke those keys, by `revoke`'s own routine. If that cannot end, the command fails and names the `revoke` to run.

**Test.** `a_handover_stops_the_origins_keys_that_follow_from_the_old_key`.

**Cost.** Such a game's players get no update between the two steps, which with uploads by hand takes a second command. At first it [missed a key whose release was deleted](a-handover-misses-a-derived-key-whose-release-was-deleted.md).
