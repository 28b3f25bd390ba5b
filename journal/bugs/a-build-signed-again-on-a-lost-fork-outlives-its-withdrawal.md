# A build that was signed again on a lost fork outlives its withdrawal

Found as K8. Severity S1. Mended.

**Found by.** The independent test of the known and suspected bugs.

**How it showed.** `revoke --keep` signed a build again, and a backup from before that was restored. After `repair` and `withdraw` had both succeeded, the build installed by its later manifest's URL.

**Cause.** Any manifest of the owner's stands until its id is withdrawn, and only the lost ledger linked the two ids.

**Fix.** A withdrawal for good also lists the build: its salt and a hash of its contents, which signing again leaves as they are.

**Test.** `a_withdrawal_stops_a_build_that_was_signed_again_on_a_lost_fork`, and the model's `breaks_if_a_withdrawal_names_only_an_id`.

**Cost.** 32 bytes in the ledger for each withdrawal. The later id is refused as `revoked`, without the reason. A withdrawal that has no manifest at hand names only the ids that some ledger links to it.
