# A following seeder's identity had no spare

Found as new. Severity S3. Mended.

**Found by.** An independent test of the operator's tools.

**How it showed.** After rot in `identity.key`, a following seeder started no release, or became another peer.

**Cause.** Only a running peer made the spare, and none runs in a follower's top state folder.

**Fix.** Sharing an identity now makes the spare, and restores the key from it.

**Test.** `an_identity_that_is_only_shared_gets_a_spare_too`.

**Cost.** None.
