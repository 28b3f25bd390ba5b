# A crash after the receipt forgets a withdrawal

Found as new. Severity S1. Mended.

**Found by.** An independent test of the servers.

**How it showed.** An origin was killed as `withdraw` ended. After the rollback it deleted the release, and told nobody of the withdrawal.

**Cause.** Only a mark that was written after the receipt kept a withdrawal beyond its release.

**Fix.** At each start, the withdrawal of every release in the store is copied from its state folder to the archive. A dropped release's statements are never deleted.

**Test.** `a_withdrawal_that_only_a_releases_own_state_has_outlasts_the_release`.

**Cost.** None.
