# A handover misses a derived key whose release was deleted

Found as new. Severity S1. Mended.

**Found by.** The independent test of known and suspected bugs, on real processes.

**How it showed.** An added origin's key had been carried into a later release, and the first was deleted. After a handover, the old key's thief confirmed releases as that origin.

**Cause.** The handover looked for derived keys among the spares of the manifests at hand.

**Fix.** Each origin's key from before ledgers counts as derived, unless it is a first origin's whose file has no mark. The ledger keeps that list, and a handover revokes what it has.

**Test.** `a_handover_replaces_each_old_origins_key_that_is_not_shown_to_be_random`.

**Cost.** One restart of those origins at an old game's next handover.
