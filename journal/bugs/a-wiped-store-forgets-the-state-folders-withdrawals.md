# A wiped store forgets the state folder's withdrawals

Found as new. Severity S2. Mended.

**Found by.** A lead from an independent test of the servers.

**How it showed.** An origin's store was emptied, and only a dropped release's own state folder had its withdrawal, as after an upgrade. Players were told that it is not served, and not that it is withdrawn.

**Cause.** The state folders were read only for releases whose manifests the store had.

**Fix.** A following server searches all its state folders at the start, and keeps each withdrawal that a key of its channels has signed.

**Test.** `such_a_withdrawal_outlasts_the_store_too`.

**Cost.** None.
