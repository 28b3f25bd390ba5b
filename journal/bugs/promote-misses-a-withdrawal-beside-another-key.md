# `promote` misses a withdrawal beside another copy of the key

Found as new. Severity S1. Mended.

**Found by.** A search for the same mistake as [at a dead share](promote-takes-a-withdrawn-release-past-a-dead-share.md).

**How it showed.** A release was withdrawn while the staging share was not mounted. It was then promoted from staging with a later release's copy of the key, with exit 0. So was one that had been withdrawn by its URL with a key in a folder of its own, and a new origin confirmed that one.

**Cause.** Only `vouch` looked in the release's own folder and beside the other keys.

**Fix.** `promote` and a new origin look there too.

**Test.** `a_share_that_missed_a_withdrawal_is_no_source_for_a_promotion` and `a_withdrawal_by_url_counts_beside_any_copy_of_the_key`.

**Cost.** They read the manifest in each folder beside the key.
