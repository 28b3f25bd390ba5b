# `revoke` signs a thief's release again

Found as new. Severity S1. Open.

**Found by.** A review of `revoke`'s defaults.

**Promises.** None.

**Cause.** `revoke` signs each live release again, and cannot tell who has pushed it.

**Test.** No expected failure has been written yet.

**Still open.** If the thief of a granted key has made a release live, `revoke` signs that again with the owner's key. After a theft, give `--stop-only`.
