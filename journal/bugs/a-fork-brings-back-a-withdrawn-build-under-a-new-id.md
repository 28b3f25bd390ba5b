# A fork brings back a withdrawn build under a new id

Found as new. Severity S1. Mended.

**Found by.** The ledger's model, as soon as it had `revoke`'s second step and a fourth command to fold the fork.

**Promises.** None.

**How it showed.** A key was revoked, and the live release was then withdrawn for a fault. The store was restored to the time between the two, and the second step signed the build again while it heard no origin. The next command folded the fork, and the origin confirmed the faulty build.

**Cause.** Only `withdraw` itself looked for a build's other ids, by number and name. It could not see one on a side of a fork that was yet to be made.

**Fix.** A release's entry lists the ids that its build had before. Signing any ledger withdraws each release of which one of those is withdrawn for good. The search in `withdraw` is gone.

**Test.** The model's `a_reissue_and_a_withdrawal_are_folded`, and `a_withdrawn_build_that_a_restored_store_has_had_signed_again_is_withdrawn_again`.

**Cost.** One byte for each release in the ledger, and 32 more each time that one is signed again.
