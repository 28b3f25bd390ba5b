# `prune` deletes a running push's base after a revocation

Found as new. Severity S1. Mended.

**Found by.** The independent test of known and suspected bugs, on real processes.

**How it showed.** `revoke --keep` signed a running push's base again, and `prune` deleted its objects. The push went live, and its players stalled.

**Cause.** `prune` kept the base by its id, which the revocation had replaced.

**Fix.** It also keeps the release whose predecessor the base is.

**Test.** `prune_keeps_a_running_pushs_base_that_has_been_signed_again`.

**Cost.** None.
