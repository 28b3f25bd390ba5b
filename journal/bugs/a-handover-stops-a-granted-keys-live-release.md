# A handover stops a granted key's live release

Found as new. Severity S2. Mended.

**Found by.** An independent trial.

**Promises.** None.

**How it showed.** A build job had pushed the live release with a granted key. After a handover on another channel, the live channel's players could not update, and exited with 3.

**Cause.** A handover revokes every granted key, and players refuse a release that a revoked key has signed. Only `revoke` signs such a release again.

**Fix.** A handover ends such a grant without revoking the key. The key signs nothing more, and its releases count while the ledger keeps them, like the old owner's. Signing them again was rejected: a later `revoke` could then not tell a thief's release from the owner's.

**Test.** `a_granted_keys_live_release_is_still_given_after_a_handover`, and `a_handover_ends_a_grant_and_leaves_its_live_release_until_that_key_is_revoked`.

**Cost.** An ended grant counts toward a ledger's 32 until its key is revoked.
