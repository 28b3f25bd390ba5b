# A new origin passes over a site that is not mounted

Found as new. Severity S1. Open.

**Found by.** An independent check of the changed tests.

**Promises.** None.

**Cause.** An origin in the studio's folder takes an absent site for one that has no withdrawal. Before ledgers it waited for that site.

**Test.** No expected failure has been written yet.

**Still open.** A new origin in the studio's own folder confirms a withdrawn release if the origin that was told is lost, and the only site with the withdrawal is not mounted. Run `withdraw` again.
