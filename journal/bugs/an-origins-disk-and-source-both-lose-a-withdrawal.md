# An origin's disk and its source both lose a withdrawal

Found as new. Severity S1. No fix is possible.

**Family.** Withdrawals and stolen keys.

**Found by.** The model of [the ledger](../the-ledger.md). It is what remains of [an earlier bug](a-lone-origin-with-an-empty-disk-says-yes.md).

**Promises.** 8b.

**How it showed.** An origin gave its receipt for a withdrawal, and was then started on a new disk behind a cache that hid its age. It confirmed the release.

**Why no fix is possible.** All that the origin can read or reach is just as if there had been no withdrawal. An origin with `--trust-disk`, and a plain patch's, has only its disk to go by.

**Still open.** An origin confirms a withdrawn release if its disk and its source have both lost the withdrawal, and nobody in its reach knows of that. A plain patch's origin has only its disk, also for `get --confirmed`. That includes a new origin whose source never had the withdrawal, as in the studio's folder after a `withdraw` that was given only a URL and a key from elsewhere. Run `withdraw` again after a restore, and for a new origin.
The expected failures are `a_lone_origin_with_an_empty_disk_and_nobody_to_ask_says_no_yes` and `a_lone_follower_with_a_new_disk_and_a_stale_channel_says_no_yes`.
