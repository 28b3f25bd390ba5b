# A fork keeps an install from a granted key's release

Found as new. Severity S2. Mended.

**Found by.** The random histories of a game's life, seeds 20277, 20809, 21082 and 21471.

**Promises.** None.

**How it showed.** After a restore of the store, `update` exited with 3, and said that the game's own release was not signed by the pinned publisher.

**Cause.** A release of a granted key passes the pin only if the ledger keeps it. The install held the other side of a fork, and checked the pin before it asked anyone which side stands.

**Fix.** A manifest remembers a fork that keeps it. That passes the pin, unless its signer is stopped. Only the held ledger lets the release be confirmed, as before.

**Test.** `the_seeds_that_once_failed_hold`. The four seeds failed in 19 of 32 runs before the fix, and in none of 32 after it. A first test by hand, `an_install_on_the_lost_side_of_a_fork_takes_a_granted_keys_release`, passes without the fix too; why was not traced.

**Cost.** None measured.
